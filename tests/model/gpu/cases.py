"""Work for the GPU trunk and for another. The interpreter and a GPU get the same."""

import msgspec
import numpy as np

from shoal.model.format import Latent, SigmoidRouter
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.gpu.pages import StampedCache
from shoal.model.trunk.noise import float_noise, noise

SMALL = msgspec.structs.replace(
    DEEPSEEK_V3,
    layers=2,
    experts=15,
    top_k=3,
    hidden=96,
    intermediate=16,
    heads=4,
    head_dim=32,
    vocab=70,
    context=400,
    dense_layers=1,
    dense_intermediate=576,
    shared_intermediate=32,
    latent=Latent(query_rank=96, rank=64, key_dim=32, value_dim=16),
    sigmoid_router=SigmoidRouter(groups=5, top_groups=2),
)


def history(shape, label: str, tokens: int) -> bytes:
    keys = noise(label, tokens, shape.depth * (shape.latent.rank + shape.head_dim))
    scales = (abs(float_noise(label, tokens, 2 * shape.depth)) + np.float32(0.1)) / np.float32(64)
    return np.hstack([keys, scales.view(np.int8)]).tobytes()


def chat(shape, label: str, past: int, room: int) -> StampedCache:
    """What lies beyond its past is NaN."""
    cache = StampedCache(shape, past + room)
    for page in cache.pages:
        page[:] = b"\xff" * len(page)
    cache.load(0, history(shape, label, past))
    return cache


def passes(trunk, shape, label: str, spans: list[tuple], sums=float_noise) -> dict[str, bytes]:
    """Takes each (cache, position, rows) through every layer and the head. Returns all that came of it."""
    states = [float_noise(f"{label} {index}", span[2], shape.hidden) for index, span in enumerate(spans)]
    expert_output, seen = [None] * len(spans), {}
    for layer in range(shape.layers):
        parts = zip(spans, states, expert_output, strict=True)
        routed = trunk.advance([(cache, state, at, layer, given) for (cache, at, _), state, given in parts])
        seen[f"{label}: rows {layer}"] = b"".join(routed)
        seen[f"{label}: hidden {layer}"] = np.vstack(states).tobytes()
        expert_output = [
            sums(f"{label} {layer} {at}", *state.shape).tobytes() for at, state in enumerate(states)
        ]
    seen[f"{label}: logits"] = trunk.logits(list(zip(states, expert_output, strict=True))).tobytes()
    seen[f"{label}: caches"] = b"".join(page for cache, _, _ in spans for page in cache.pages)
    return seen


def prompts_and_replies(trunk, shape) -> dict[str, bytes]:
    spans = [(0, 9), (58, 21), (63, 1), (64, 1), (330, 2)]
    return passes(trunk, shape, "mix", [(chat(shape, str(at), at, rows), at, rows) for at, rows in spans])


def unchecked_sums(trunk, shape) -> dict[str, bytes]:
    def wild(label: str, rows: int, width: int):
        values = noise(label, rows, 4 * width).view(np.float32).copy()
        values[:5] = np.array([np.nan, np.inf, -np.inf, 1e-42, -0.0], np.float32)[:, None]
        return values

    return passes(trunk, shape, "wild", [(chat(shape, "wild", 3, 7), 3, 7)], wild)


def changed_caches(trunk, shape) -> dict[str, bytes]:
    """A rollback, a fork that shares a page, and a mirror's copy over pages that the GPU holds."""
    first, loaded, fork = chat(shape, "first", 70, 9), chat(shape, "loaded", 70, 9), StampedCache(shape)
    seen = passes(trunk, shape, "before", [(first, 70, 3), (loaded, 70, 1)])
    fork.pages = [first.pages[0], first.pages[1].copy()]
    loaded.load(60, history(shape, "copy", 8))
    return seen | passes(trunk, shape, "after", [(first, 71, 1), (fork, 73, 1), (loaded, 71, 1)])


def long_prompt(trunk, shape) -> dict[str, bytes]:
    return passes(trunk, shape, "prompt", [(chat(shape, "prompt", 0, 390), 0, 390)])


def longest_context(trunk, shape) -> dict[str, bytes]:
    """The tokens are alike, so all have the full weight, and their sums come nearest to overflowing."""
    cache, tokens = StampedCache(shape, shape.context), shape.context - 1
    keys = np.full((shape.depth, shape.latent.rank + shape.head_dim), -127, np.int8)
    cache.load(0, (keys.tobytes() + np.ones((shape.depth, 2), np.float32).tobytes()) * tokens)
    return passes(trunk, shape, "longest", [(cache, tokens, 1)])


CASES = prompts_and_replies, unchecked_sums, changed_caches
LONG_CASES = long_prompt, longest_context  # The interpreter takes minutes for these.


def differences(case, trunk, reference, shape) -> list[str]:
    got, expected = case(trunk, shape), case(reference, shape)
    return [name for name in expected if got[name] != expected[name]]
