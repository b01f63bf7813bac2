"""The forward pass, less the experts: all that a coordinator computes."""

import functools
from collections.abc import Sequence

from shoal.model.arithmetic import Floats
from shoal.model.format import Model
from shoal.model.trunk.check import check_known_answer
from shoal.model.trunk.kv_cache import PAGE_TOKENS, KVCache, Page, kv_bytes_per_token
from shoal.model.trunk.multi_token import MultiToken
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.model.trunk.sampling import sample
from shoal.model.trunk.spec import Hidden, Kernels, Last, NumpyTrunk, Step
from shoal.model.trunk.weights import Weights, load_draft_layer

__all__ = [
    "PAGE_TOKENS",
    "Hidden",
    "KVCache",
    "Last",
    "Page",
    "Step",
    "Trunk",
    "fastest_kernels",
    "self_test",
]


@functools.cache
def self_test() -> None:
    """Raises WrongArithmetic unless the kernels in use give the known answer. Runs once in a process."""
    check_known_answer(fastest_kernels, sample)


def fastest_kernels(weights: Weights, threads: int = 1) -> NativeTrunk | NumpyTrunk:
    return NativeTrunk(weights, BEST_BUILD, threads) if BEST_BUILD else NumpyTrunk(weights)


class Trunk:
    """A row's bits depend on its own sequence alone, never on how rows are grouped into steps and calls."""

    _cache_type = KVCache

    def __init__(self, model: Model, threads: int = 1) -> None:
        self_test()
        weights = Weights.load(model, threads)
        self._shape = weights.architecture
        self._embedding = weights.ends.embedding
        self.kernels = self._open(weights, threads)
        self.multi_token = self._open_module(model, weights, threads)
        self.new_page = self.new_cache().new_page
        self.kv_bytes_per_token = kv_bytes_per_token(self._shape)
        self.page_bytes = PAGE_TOKENS * self.kv_bytes_per_token

    def _open(self, weights: Weights, threads: int) -> Kernels:
        return fastest_kernels(weights, threads)

    def _open_module(self, model: Model, weights: Weights, threads: int) -> MultiToken | None:
        if not model.manifest.draft_layers:
            return None
        module = load_draft_layer(model.path(model.manifest.draft_layers[0].hash), self._shape)
        return MultiToken(weights, module, lambda each: fastest_kernels(each, threads))

    def new_cache(self, tokens: int = 0) -> KVCache:
        return self._cache_type(self._shape, tokens)

    def copy_page(self, page: Page) -> Page:
        return page.copy()

    def embed(self, tokens: Sequence[int]) -> Hidden:
        return self._embedding.take(tokens, axis=0)

    def advance(self, steps: Sequence[Step]) -> list[bytes]:
        """Take each step through its layer, up to the experts, and return its rows for them.

        A step is (cache, hidden, the position of its first row, layer, expert_output). The last is from the
        experts of the layer before, or None at layer 0. `hidden` and `cache` change in place. Steps may be of
        different chats and layers; those of one chat and layer come in order of position.

        A step at layer 0 first goes through the dense layers. In a model without experts that is all, and
        its rows are empty. Other threads run during a long call, and may change the caches' lists of pages.
        """
        return self.kernels.advance(steps)

    def logits(self, lasts: Sequence[Last]) -> Floats:
        """Returns [rows, vocab].

        Each of `lasts` is a hidden state, and the last layer's `expert_output` for its last one or more rows.
        In a model without experts that is None, and all rows count.
        """
        return self.kernels.logits(lasts)
