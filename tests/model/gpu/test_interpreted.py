"""The GPU trunk in Triton's interpreter, against NumPy."""

import numpy as np
import pytest
from msgspec.structs import replace

from benchmarks.model.gpu_trunk import time_layer
from shoal.errors import BadInput
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.format import SigmoidRouter
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.check import random_weights
from shoal.model.trunk.gpu.backend import GpuTrunk
from shoal.model.trunk.gpu.device import Device
from shoal.model.trunk.gpu.known_rows import CheckedTrunk
from shoal.model.trunk.gpu.shapes import check_shape
from shoal.model.trunk.noise import float_noise
from shoal.model.trunk.spec import NumpyTrunk
from tests.model.gpu.cases import CASES, SMALL, chat, differences, passes, unchecked_sums

PLAIN = replace(SMALL, layers=1, dense_layers=0, shared_intermediate=0, context=128)


def both(weights, cache_bytes=1 << 22):
    return GpuTrunk(Device(), weights, cache_bytes), NumpyTrunk(weights)


def step(position=0, layer=0, expert_output=None):
    return chat(PLAIN, "step", 0, 1), float_noise("step", 1, PLAIN.hidden), position, layer, expert_output


@pytest.mark.parametrize("case", CASES)
@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_it_gives_numpys_bits(case):
    assert differences(case, *both(random_weights("gpu", SMALL)), SMALL) == []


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


@pytest.mark.parametrize(("cache_bytes", "uploads"), [(0, 8), (1 << 22, 4)])
def test_pages_are_uploaded_again_only_if_the_gpu_is_full(cache_bytes, uploads):
    def two_tokens(trunk, shape):
        caches = [chat(shape, label, 70, 2) for label in "ab"]
        first = passes(trunk, shape, "first", [(cache, 70, 1) for cache in caches])
        return first | passes(trunk, shape, "second", [(cache, 71, 1) for cache in caches])

    gpu, numpy = both(random_weights("gpu", PLAIN), cache_bytes)
    assert differences(two_tokens, gpu, numpy, PLAIN) == []
    assert gpu.pool.uploads == uploads


def test_a_full_gpu_drops_no_page_of_the_batch_at_hand():
    def turns(trunk, shape):
        a, b, c = (chat(shape, label, 9, 2) for label in "abc")
        first = passes(trunk, shape, "first", [(a, 9, 1), (b, 9, 1)])
        return first | passes(trunk, shape, "second", [(a, 10, 1), (c, 9, 1)])

    assert differences(turns, *both(random_weights("gpu", PLAIN), 0), PLAIN) == []


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
def test_a_projections_sum_may_pass_32_bits():
    shape = replace(PLAIN, shared_intermediate=576)
    weights = random_weights("large", shape)
    gate_up, down = weights.layers[0].swiglu
    gate_up.scales[:], gate_up.bias[:] = 0, np.arange(2 * 576) % 64 == 0  # Rotated, all values are equal.
    down.panels[:] = -128
    assert differences(unchecked_sums, *both(weights), shape) == []


@pytest.mark.parametrize(
    "bad", [{"position": 64}, {"position": -1}, {"layer": 1}, {"expert_output": b"1234"}]
)
def test_a_bad_step_is_refused(bad):
    gpu, _ = both(random_weights("gpu", PLAIN))
    with pytest.raises(BadInput):
        gpu.advance([step(**bad)])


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


@pytest.mark.parametrize("part", ["layer", "head"])
def test_one_wrong_bit_in_a_weight_fails_the_test_at_the_start(part):
    weights, damaged = random_weights("gpu", PLAIN), random_weights("gpu", PLAIN)
    linear = damaged.ends.head if part == "head" else damaged.layers[0].attention.output
    linear.panels[0, 0, 0, 0] ^= 1
    checked = CheckedTrunk(both(damaged)[0], NumpyTrunk(weights), weights)
    with pytest.raises(WrongArithmetic):
        checked.check_known_answers([16])


def test_the_benchmark_times_both_sides():
    gpu, _ = both(random_weights("gpu", SMALL))
    times = time_layer(gpu, Device(), SMALL, rows=16, context=8, repeats=1)
    assert len(times) == 3 and min(times.values()) > 0


def test_a_gpu_that_goes_wrong_later_never_answers_again():
    weights = random_weights("gpu", PLAIN)
    gpu, numpy = both(weights)
    checked = CheckedTrunk(gpu, numpy, weights)
    assert checked.advance([step()]) == numpy.advance([step()])
    for _ in ("damaged", "mended"):
        gpu.pool.keys[:, :, :32] ^= 1
        with pytest.raises(WrongArithmetic):
            checked.advance([step()])
