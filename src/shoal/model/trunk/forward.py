"""The forward pass, less the experts: all that a coordinator computes."""

import functools
from collections.abc import Sequence

from shoal.model.arithmetic import Floats
from shoal.model.format import Model
from shoal.model.trunk.check import check_known_answer
from shoal.model.trunk.kv_cache import PAGE_TOKENS, KVCache, Page, kv_bytes_per_token
from shoal.model.trunk.multi_token import MultiToken, Opener
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.model.trunk.sampling import sample
from shoal.model.trunk.spec import Hidden, Last, NumpyTrunk, Step, as_states
from shoal.model.trunk.weights import DraftLayer, Weights, load_draft_layer

__all__ = [
    "PAGE_TOKENS",
    "BareTrunk",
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


class BareTrunk:
    """A row's bits depend on its own sequence alone, never on how rows are grouped into steps and calls."""

    def __init__(self, weights: Weights, module: DraftLayer | None, kernels: Opener) -> None:
        self.weights, self.module = weights, module
        self._shape = weights.architecture
        self._embedding = weights.ends.embedding
        self.kernels = kernels(weights)
        self.multi_token = MultiToken(weights, module, kernels) if module else None
        self.new_page = self.new_cache().new_page
        self.kv_bytes_per_token = kv_bytes_per_token(self._shape)
        self.page_bytes = PAGE_TOKENS * self.kv_bytes_per_token

    def new_cache(self, tokens: int = 0) -> KVCache:
        return KVCache(self._shape, tokens)

    def copy_page(self, page: Page) -> Page:
        return page.copy()

    def embed(self, tokens: Sequence[int]) -> Hidden:
        return as_states(self._shape, self._embedding.take(tokens, axis=0))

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


class Trunk(BareTrunk):
    """A model's, with the fastest kernels."""

    def __init__(self, model: Model, threads: int = 1) -> None:
        self_test()
        weights, files = Weights.load(model, threads), model.manifest.draft_layers
        module = load_draft_layer(model.path(files[0].hash), weights.architecture) if files else None
        super().__init__(weights, module, functools.partial(fastest_kernels, threads=threads))
