"""The GPU trunk in Triton's interpreter, against NumPy."""

import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.model.gpu_trunk import time_layer
from shoal.errors import BadInput
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.format import SigmoidRouter
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.arena import FOLLOW_MODEL, ORDER, SLOTS, Arena, Order
from shoal.model.trunk.backend import StepBackend, on_cpu
from shoal.model.trunk.check import random_weights
from shoal.model.trunk.forward import BareTrunk, fastest_kernels
from shoal.model.trunk.gpu.backend import GpuBackend
from shoal.model.trunk.gpu.device import Device
from shoal.model.trunk.gpu.held_pages import HeldPages
from shoal.model.trunk.gpu.known_rows import KnownRows
from shoal.model.trunk.gpu.shapes import check_shape
from shoal.model.trunk.spec import NumpyTrunk
from tests.model.gpu.cases import (
    CASES,
    SMALL,
    chat,
    client_of,
    differences,
    orders_for,
    passes,
    random_trunk,
    take_slots,
    unchecked_sums,
)

PLAIN = replace(SMALL, layers=1, dense_layers=0, draft_layers=0, shared_intermediate=0, context=128)


def both(trunk, cache_bytes=1 << 22, device=None):
    trunk = trunk if isinstance(trunk, BareTrunk) else BareTrunk(trunk, None, NumpyTrunk)
    return GpuBackend(device or Device(), trunk, KnownRows(trunk), cache_bytes), StepBackend(trunk)


def one_row(trunk, shape):
    return passes(trunk, shape, "row", [(chat(trunk, shape, "row", 0, 1), 0, 1)])


@pytest.mark.parametrize("case", CASES)
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_it_gives_numpys_bits(case):
    assert differences(case, *both(random_trunk("gpu", SMALL)), SMALL) == []


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_tied_experts_and_other_recipes():
    router, latent = SigmoidRouter(groups=3, top_groups=1), replace(PLAIN.latent, rank=128)
    shape = replace(
        PLAIN, renormalize_gates=False, heads=6, head_dim=64, sigmoid_router=router, latent=latent
    )
    weights = random_weights("ties", shape)
    weights.layers[0].routing.choice_bias[:] = 0
    weights.ends.sigmoid[:] = np.rint(weights.ends.sigmoid)
    assert differences(unchecked_sums, *both(weights), shape) == []


@pytest.mark.parametrize(("cache_bytes", "uploads"), [(0, 16 + 2), (1 << 22, 8 + 1)])
def test_pages_are_uploaded_again_only_if_the_gpu_is_full(cache_bytes, uploads):
    def two_tokens(trunk, shape):
        caches = [chat(trunk, shape, label, 70, 2) for label in "abcd"]
        first = passes(trunk, shape, "first", [(cache, 70, 1) for cache in caches])
        return first | passes(trunk, shape, "second", [(cache, 71, 1) for cache in caches])

    gpu, numpy = both(random_weights("gpu", PLAIN), cache_bytes)
    assert differences(two_tokens, gpu, numpy, PLAIN) == []
    assert gpu.pages.uploads == uploads  # With those of the known rows that had a turn.


def test_a_full_gpu_drops_no_page_of_the_batch_at_hand():
    def turns(trunk, shape):
        old, new = ([chat(trunk, shape, label, 9, 2) for label in labels] for labels in ("abcde", "fghi"))
        first = passes(trunk, shape, "first", [(cache, 9, 1) for cache in old])
        return first | passes(trunk, shape, "second", [(cache, 9, 1) for cache in (old[0], *new, old[1])])

    assert differences(turns, *both(random_weights("gpu", PLAIN), 0), PLAIN) == []


def test_two_engines_share_batches_and_no_pages():
    def routed(backend):
        engines, seen = [client_of(backend, PLAIN) for _ in range(2)], []
        orders = []
        for name, trunk in zip("ab", engines, strict=True):
            spans = [(chat(trunk, PLAIN, f"{name} {at}", 9, 1), 9, 1) for at in range(5)]
            orders.append([orders_for(trunk, 0, [each]) for each in take_slots(trunk, PLAIN, name, spans)])
        for batch in (*orders[0], *orders[1], orders[0][0] + orders[1][1]):
            backend.run(batch)
            seen += [trunk.arena.routed[:5].tobytes() for trunk in engines]
        return seen

    gpu, numpy = both(random_weights("gpu", PLAIN), 0)
    assert routed(gpu) == routed(numpy)


def test_another_engines_page_with_the_same_stamp_is_no_copy():
    held, arenas = HeldPages(1), [Arena(PLAIN, 1) for _ in range(2)]
    for number, arena in enumerate(arenas):
        arena.stamps[0] = 7
        held.attach(number, arena)
    uploads = [held.find(np.array([Order(number, 0, 0, 0, 1, 0, 0, 0)])).uploads for number in (0, 1, 0, 0)]
    assert uploads == [[(0, 0, 1)], [(1, 0, 1)], [(0, 0, 1)], []]


def test_an_order_that_fits_no_batch_is_split():
    def prompt(trunk, shape):
        return passes(trunk, shape, "split", [(chat(trunk, shape, "split", 55, 20), 55, 20)])

    gpu, numpy = both(random_weights("gpu", PLAIN))
    gpu.most_rows = 12
    assert differences(prompt, gpu, numpy, PLAIN) == []


def test_a_dropped_page_is_not_uploaded_while_its_kv_is_on_the_way_back():
    """Two batches are in flight. The first one's results are held up, and the second needs a page."""
    started, may_end = threading.Event(), threading.Event()

    class Slow(Device):
        def start(self, key, work):
            work()
            is_first = not started.is_set()
            started.set()
            return may_end.wait if is_first else lambda: None

    gpu, _ = both(random_weights("gpu", PLAIN), device=Slow())
    trunk = client_of(gpu, PLAIN)
    caches = [chat(trunk, PLAIN, label, 9, 1) for label in "ab"]
    first, second = take_slots(trunk, PLAIN, "two", [(cache, 9, 1) for cache in caches])
    with ThreadPoolExecutor(2) as threads:
        held = threads.submit(gpu.run, orders_for(trunk, 0, [first]))
        held.add_done_callback(lambda _: started.set())
        started.wait()
        had_first, upload = [], gpu.pages.upload
        gpu.pages.upload = lambda *page: (had_first.append(trunk.arena.routed[first[0]].any()), upload(*page))
        waiting = threads.submit(gpu.run, orders_for(trunk, 0, [second]))
        with pytest.raises(TimeoutError):
            try:
                waiting.result(0.5)
            finally:
                may_end.set()
        held.result(), waiting.result()
    assert had_first == [True]


def test_a_state_stays_on_the_gpu_between_layers():
    shape = replace(PLAIN, layers=2)
    trunk = client_of(both(random_weights("gpu", shape))[0], shape)
    one_row(trunk, shape)
    assert trunk.arena.routed[0].any() and not trunk.arena.hidden[0].any()


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_projections_sum_may_pass_32_bits():
    shape = replace(PLAIN, shared_intermediate=576)
    weights = random_weights("large", shape)
    gate_up, down = weights.layers[0].swiglu
    gate_up.scales[:], gate_up.bias[:] = 0, np.arange(2 * 576) % 64 == 0  # Rotated, all values are equal.
    down.panels[:] = -128
    assert differences(unchecked_sums, *both(weights), shape) == []


@pytest.mark.parametrize(("stage", "position"), [(0, 128), (0, -1), (1, 0), (FOLLOW_MODEL, 0)])
def test_a_bad_order_is_refused(stage, position):
    gpu, _ = both(random_weights("gpu", PLAIN))
    with pytest.raises(BadInput):
        gpu.run(ORDER.pack(client_of(gpu, PLAIN).number, stage, 0, 0, 1, position, 0, 0))


@pytest.mark.parametrize(
    "change", [{"arena": -7}, {"slot": SLOTS - 1}, {"slot": -1}, {"first": SLOTS}], ids=str
)
def test_an_order_outside_its_arena_is_refused(change):
    gpu, _ = both(random_weights("gpu", PLAIN))
    with pytest.raises(BadInput):
        gpu.run(ORDER.pack(*Order(client_of(gpu, PLAIN).number, 0, 0, 0, 2, 0, 0, 0)._replace(**change)))


def test_a_position_beyond_a_chats_pages_is_refused():
    """The slot's last pass had a second page, which is still in its table."""
    numpy = BareTrunk(random_weights("gpu", PLAIN), None, NumpyTrunk)
    for backend in (*both(numpy), on_cpu(BareTrunk(numpy.weights, None, fastest_kernels))):
        trunk = client_of(backend, PLAIN)
        other, own = chat(trunk, PLAIN, "other", 70, 1), chat(trunk, PLAIN, "own", 9, 1)
        before = trunk.arena.pages[other.pages]
        trunk.list_pages(0, other.pages)
        with pytest.raises(BadInput):
            backend.run(orders_for(trunk, 0, take_slots(trunk, PLAIN, "own", [(own, 64, 1)])))
        assert np.array_equal(trunk.arena.pages[other.pages], before)


@pytest.mark.parametrize(
    ("change", "name"),
    [
        ({"latent": None}, "latent attention"),
        ({"sigmoid_router": None}, "sigmoid_router"),
        ({"head_dim": 16}, "head_dim"),
        ({"hidden": 7184}, "hidden"),
        ({"context": 200_000}, "context"),
        ({"latent": replace(DEEPSEEK_V3.latent, query_rank=0)}, "query_rank"),
        ({"latent": replace(DEEPSEEK_V3.latent, rank=192)}, "a rank"),
    ],
)
def test_a_shape_that_it_cannot_take_is_refused_by_name(change, name):
    with pytest.raises(BadInput, match=name):
        check_shape(replace(DEEPSEEK_V3, **change))


@pytest.mark.parametrize("part", ["layer", "head", "module"])
def test_one_wrong_bit_in_a_weight_fails_the_test_at_the_start(part):
    shape = replace(PLAIN, draft_layers=int(part == "module"))
    right, damaged = random_trunk("gpu", shape), random_trunk("gpu", shape)
    _, (layer,), ends = damaged.weights
    linear = (
        damaged.module.from_state
        if damaged.module
        else ends.head
        if part == "head"
        else layer.attention.output
    )
    linear.panels[0, 0, 0, 0] ^= 1
    with pytest.raises(WrongArithmetic):
        GpuBackend(Device(), damaged, KnownRows(right), 0).check_known_answers([16])


def test_the_benchmark_times_both_sides():
    gpu, _ = both(random_weights("gpu", shape := replace(SMALL, draft_layers=0)))
    times = time_layer(gpu, Device(), shape, rows=16, context=8, repeats=1)
    assert len(times) == 4 and min(times.values()) > 0


def test_a_gpu_that_goes_wrong_later_never_answers_again():
    gpu, numpy = both(random_weights("gpu", PLAIN))
    assert differences(one_row, gpu, numpy, PLAIN) == []
    for _ in ("damaged", "mended"):
        gpu.pages.keys[:, :, :32] ^= 1
        with pytest.raises(WrongArithmetic):
            one_row(trunk := client_of(gpu, PLAIN), PLAIN)
        assert not trunk.arena.routed[0].any()
