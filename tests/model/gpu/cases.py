"""Work for the GPU's backend and for another. The interpreter and a GPU get the same."""

import itertools

import msgspec
import numpy as np

from shoal.model.format import Latent, SigmoidRouter
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.arena import DRAFT_HEAD, FOLLOW_ITSELF, FOLLOW_MODEL, HEAD, ORDER, Arena
from shoal.model.trunk.check import Noise, random_weights
from shoal.model.trunk.client import TrunkClient
from shoal.model.trunk.forward import BareTrunk
from shoal.model.trunk.gpu.backend import GpuBackend
from shoal.model.trunk.kv_cache import PAGE_TOKENS
from shoal.model.trunk.noise import float_noise, noise
from shoal.model.trunk.spec import NumpyTrunk
from shoal.model.trunk.weights import build_draft_layer

_numbers = itertools.count()

SMALL = msgspec.structs.replace(
    DEEPSEEK_V3,
    layers=2,
    draft_layers=1,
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


def random_trunk(label: str, shape, kernels=NumpyTrunk) -> BareTrunk:
    module = build_draft_layer(Noise(f"{label} module"), shape) if shape.draft_layers else None
    return BareTrunk(random_weights(label, shape), module, kernels)


def client_of(backend, shape, pages=4096) -> TrunkClient:
    return TrunkClient(shape, Arena(shape, pages), next(_numbers), backend)


def history(shape, label: str, tokens: int) -> bytes:
    keys = noise(label, tokens, shape.cached_layers * (shape.latent.rank + shape.head_dim))
    scales = (abs(float_noise(label, tokens, 2 * shape.cached_layers)) + np.float32(0.1)) / np.float32(64)
    return np.hstack([keys, scales.view(np.int8)]).tobytes()


def chat(trunk: TrunkClient, shape, label: str, past: int, room: int):
    """What lies beyond its past is NaN."""
    cache = trunk.new_cache()
    cache.pages.extend(trunk.pool.take() for _ in range(0, past + room, PAGE_TOKENS))
    trunk.arena.pages[cache.pages] = 0xFF
    cache.load(0, history(shape, label, past))
    return cache


def take_slots(trunk: TrunkClient, shape, label: str, spans: list[tuple]) -> list[tuple[int, int, int]]:
    """For each (cache, position, rows), its (first slot, rows, position)."""
    taken = []
    for cache, at, rows in spans:
        slot = trunk.slots.take(rows, True)
        trunk.list_pages(slot, cache.pages)
        trunk.arena.tokens[slot : slot + rows] = (
            noise(f"{label} {slot}", rows, 4).view("u4")[:, 0] % shape.vocab
        )
        taken.append((slot, rows, at))
    return taken


def orders_for(trunk: TrunkClient, stage: int, taken: list[tuple[int, int, int]]) -> bytes:
    return b"".join(
        ORDER.pack(trunk.number, stage, slot, slot, rows, at, slot, 0) for slot, rows, at in taken
    )


def states(trunk: TrunkClient, slots: list[int]):
    if isinstance(trunk.backend, GpuBackend):
        return trunk.backend.arenas.states[trunk.number][slots].cpu().numpy()
    return trunk.arena.hidden[slots]


def passes(trunk: TrunkClient, shape, label: str, spans: list[tuple], sums=float_noise) -> dict[str, bytes]:
    """Takes each (cache, position, rows) through every stage. Returns all that came of it."""
    arena, taken, seen = trunk.arena, take_slots(trunk, shape, label, spans), {}
    for stage in (
        *range(shape.layers),
        HEAD,
        *[FOLLOW_MODEL, DRAFT_HEAD, FOLLOW_ITSELF] * shape.draft_layers,
    ):
        if stage == DRAFT_HEAD:  # The module goes on from each last row.
            for slot, rows, _ in taken:
                arena.hidden[slot] = arena.hidden[slot + rows - 1]
            taken = [(slot, 1, at + rows - 1) for slot, rows, at in taken]
        slots = [slot + row for slot, rows, _ in taken for row in range(rows)]
        arena.expert_output[slots] = sums(f"{label} {stage}", len(slots), shape.hidden).view(np.uint8)
        trunk.backend.run(orders_for(trunk, stage, taken))
        results = arena.logits if stage in (HEAD, DRAFT_HEAD) else arena.routed
        seen[f"{label}: stage {stage}"] = results[slots].tobytes()
        if stage >= 0:
            seen[f"{label}: hidden {stage}"] = states(trunk, slots).tobytes()
        elif stage in (FOLLOW_MODEL, FOLLOW_ITSELF):
            lasts = [slot + rows - 1 for slot, rows, _ in taken]
            seen[f"{label}: hidden {stage}"] = arena.hidden[lasts].tobytes()
    seen[f"{label}: caches"] = b"".join(arena.pages[cache.pages].tobytes() for cache, _, _ in spans)
    return seen


def prompts_and_replies(trunk, shape) -> dict[str, bytes]:
    spans = [(0, 9), (58, 21), (63, 1), (64, 1), (330, 2)]
    return passes(
        trunk, shape, "mix", [(chat(trunk, shape, str(at), at, rows), at, rows) for at, rows in spans]
    )


def unchecked_sums(trunk, shape) -> dict[str, bytes]:
    def wild(label: str, rows: int, width: int):
        values = noise(label, rows, 4 * width).view(np.float32).copy()
        values[:5] = np.array([np.nan, np.inf, -np.inf, 1e-42, -0.0], np.float32)[:rows, None]
        return values

    return passes(trunk, shape, "wild", [(chat(trunk, shape, "wild", 3, 7), 3, 7)], wild)


def changed_caches(trunk, shape) -> dict[str, bytes]:
    """A rollback, a fork that shares a page, and a mirror's copy over pages that the GPU holds."""
    first, loaded, fork = (
        chat(trunk, shape, "first", 70, 9),
        chat(trunk, shape, "loaded", 70, 9),
        trunk.new_cache(),
    )
    seen = passes(trunk, shape, "before", [(first, 70, 3), (loaded, 70, 1)])
    fork.pages.extend([first.pages[0], trunk.pool.copy(first.pages[1])])
    loaded.load(60, history(shape, "copy", 8))
    return seen | passes(trunk, shape, "after", [(first, 71, 1), (fork, 73, 1), (loaded, 71, 1)])


def long_prompt(trunk, shape) -> dict[str, bytes]:
    return passes(trunk, shape, "prompt", [(chat(trunk, shape, "prompt", 0, 390), 0, 390)])


def longest_context(trunk, shape) -> dict[str, bytes]:
    """The tokens are alike, so all have the full weight, and their sums come nearest to overflowing."""
    cache, tokens = chat(trunk, shape, "longest", 0, shape.context), shape.context - 1
    keys = np.full((shape.cached_layers, shape.latent.rank + shape.head_dim), -127, np.int8)
    cache.load(0, (keys.tobytes() + np.ones((shape.cached_layers, 2), np.float32).tobytes()) * tokens)
    return passes(trunk, shape, "longest", [(cache, tokens, 1)])


CASES = prompts_and_replies, unchecked_sums, changed_caches
LONG_CASES = long_prompt, longest_context  # The interpreter takes minutes for these.


def differences(case, backend, reference, shape) -> list[str]:
    clients = [client_of(each, shape) for each in (backend, reference)]
    got, expected = (case(client, shape) for client in clients)
    for client in clients:
        client.backend.detach(client.number)
    return [name for name in expected if got[name] != expected[name]]
