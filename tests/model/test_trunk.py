"""The same bits from every build of the trunk, however rows are batched, chunked or cached."""

import math
import random

import numpy as np
import pytest

from shoal.errors import BadInput
from shoal.model.arithmetic import EXP_ONE, EXP_SIZE, TABLE_STEPS
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.experts.work import read_rows
from shoal.model.format import Architecture
from shoal.model.noise import float_noise
from shoal.model.text.sampling import sample_numpy
from shoal.model.trunk.check import check_known_answer, random_weights
from shoal.model.trunk.kv_cache import KVCache, kv_bytes_per_token
from shoal.model.trunk.native import BUILDS, NativeTrunk, native_sampler
from shoal.model.trunk.spec import NumpyTrunk

every_build = pytest.mark.parametrize("build", ["numpy", *BUILDS])


def make_trunk(weights, build, threads=1):
    return NumpyTrunk(weights) if build == "numpy" else NativeTrunk(weights, build, threads)


def random_shape(rng, **fixed):
    kv_heads, experts = rng.choice([1, 2, 3]), rng.choice([1, 5, 16, 40, 256])
    drawn = {
        "layers": rng.choice([1, 2, 3]),
        "experts": experts,
        "top_k": rng.randint(1, min(experts, 9)),
        "hidden": rng.choice([16, 48, 64, 160, 576]),
        "intermediate": 16,
        "heads": kv_heads * rng.choice([1, 2, 3, 5]),
        "kv_heads": kv_heads,
        "head_dim": rng.choice([16, 16, 32, 48, 64, 128]),
        "vocab": rng.choice([1, 33, 300]),
        "context": 1100,
        "norm_epsilon": 1e-6,
        "attention_scale": rng.choice([0.01, 0.25]),
        "qk_norm": rng.random() < 0.5,
        "renormalize_gates": rng.random() < 0.5,
    }
    return Architecture(**drawn | fixed)


class Sequence:
    """Made-up inputs for each position, and all that the trunk makes of them."""

    def __init__(self, shape, label, length):
        self.shape, self.length = shape, length
        self.cache = KVCache(shape, length)
        self.hidden = float_noise(label, length, shape.hidden)
        self.mixed = float_noise(f"{label} mixed", shape.layers, length, shape.hidden)
        self.rows = [b""] * shape.layers
        self.done = [0] * shape.layers

    def step(self, layer, count):
        start = self.done[layer]
        self.done[layer] += count
        mixed = self.mixed[layer, start : start + count].tobytes() if layer else None
        return self.cache, self.hidden[start : start + count], start, layer, mixed

    def run(self, trunk, end=None):
        for layer in range(self.shape.layers):
            self.rows[layer] += trunk.advance([self.step(layer, (end or self.length) - self.done[layer])])[0]
        return self

    def last(self):
        return self.hidden, self.mixed[0, -1].tobytes()

    def outcome(self, trunk):
        logits = trunk.logits([self.last()])
        return self.rows, self.hidden.tobytes(), self.cache.export(0, self.length), logits.tobytes()


def run_in_any_order(trunk, sequences, rng):
    """Each call has several chunks of several chats, at several layers."""
    while any(sequence.done[-1] < sequence.length for sequence in sequences):
        ready = [[sequence.length, *sequence.done] for sequence in sequences]
        owners, steps = [], []
        for _ in range(rng.randint(1, 8)):
            index = rng.randrange(len(sequences))
            sequence = sequences[index]
            layer = rng.randrange(sequence.shape.layers)
            if count := min(ready[index][layer] - sequence.done[layer], rng.choice([1, 1, 2, 7, 90])):
                owners.append((sequence, layer))
                steps.append(sequence.step(layer, count))
        for (sequence, layer), rows in zip(owners, trunk.advance(steps), strict=True):
            sequence.rows[layer] += rows


def test_the_c_kernels_are_built():
    assert "portable" in BUILDS


@every_build
def test_known_answer(build):
    sampler = sample_numpy if build == "numpy" else native_sampler(build)
    check_known_answer(lambda weights: make_trunk(weights, build), sampler)
    with pytest.raises(WrongArithmetic):
        check_known_answer(lambda weights: make_trunk(weights, build), lambda *_: 0)


def test_no_exp_entry_is_near_a_tie():
    """So the table is the same with any platform's `exp`, and need not be shipped."""
    fractions = [EXP_ONE * math.exp(-i / TABLE_STEPS) % 1 for i in range(EXP_SIZE)]
    assert min(abs(fraction - 0.5) for fraction in fractions) > 1e-6


@pytest.mark.parametrize("seed", range(24))
def test_same_bits_for_any_build_batch_and_chunking(seed):
    rng = random.Random(seed)
    shape = random_shape(rng)
    weights = random_weights(str(seed), shape)
    lengths = [1, rng.randint(2, 40), rng.randint(41, 600 if seed % 6 == 0 else 140)]
    specification = NumpyTrunk(weights)
    alone = [Sequence(shape, str(n), n).run(specification).outcome(specification) for n in lengths]
    for build in ["numpy", *BUILDS]:
        trunk = make_trunk(weights, build)
        together = [Sequence(shape, str(n), n) for n in lengths]
        run_in_any_order(trunk, together, rng)
        assert [sequence.outcome(trunk) for sequence in together] == alone, build
        batched = trunk.logits([sequence.last() for sequence in together])
        assert [row.tobytes() for row in batched] == [outcome[-1] for outcome in alone], build


@pytest.mark.parametrize("build", BUILDS)
def test_threads_change_no_bit(build):
    shape = random_shape(
        random.Random(0), layers=2, hidden=1024, heads=8, kv_heads=2, head_dim=64, vocab=13000
    )
    weights = random_weights("wide", shape)
    trunks = NumpyTrunk(weights), NativeTrunk(weights, build, threads=3)
    expected, threaded = (Sequence(shape, "long", 150).run(trunk).outcome(trunk) for trunk in trunks)
    assert threaded == expected


@pytest.mark.parametrize("build", BUILDS)
def test_the_largest_products_do_not_overflow(build):
    shape = random_shape(random.Random(0), layers=1, hidden=2048, vocab=16)
    weights = random_weights("extreme", shape)
    weights.ends.head.panels[:] = -128
    weights.ends.norm[:] = 1
    hidden = np.zeros((1, shape.hidden), np.float32)
    hidden[:, ::64] = -1  # Rotated, every value is the peak.
    lasts = [(hidden, bytes(hidden.nbytes))]
    assert NativeTrunk(weights, build).logits(lasts).tobytes() == NumpyTrunk(weights).logits(lasts).tobytes()


@every_build
@pytest.mark.parametrize("seed", range(4))
def test_a_copied_or_exported_prefix_gives_the_same_bits(build, seed):
    rng = random.Random(seed)
    shape, prefix = random_shape(rng), rng.randint(1, 49)
    trunk = make_trunk(random_weights(str(seed), shape), build)
    whole = Sequence(shape, "chat", 50).run(trunk)
    sibling = Sequence(shape, "chat", 50)
    sibling.hidden[prefix:] *= -3  # It shares the prefix only.
    sibling.run(trunk)
    copied, loaded = Sequence(shape, "chat", 50), Sequence(shape, "chat", 50)
    copied.cache, loaded.cache = KVCache(shape, 99), KVCache(shape, 70)
    copied.cache.copy_from(sibling.cache, prefix)
    exported = b"".join(sibling.cache.export(at, at + 1) for at in range(prefix))
    assert len(exported) == prefix * kv_bytes_per_token(shape)
    loaded.cache.load(0, exported)
    for sequence in (copied, loaded):
        sequence.done = [prefix] * shape.layers
        sequence.run(trunk)
        assert sequence.hidden[prefix:].tobytes() == whole.hidden[prefix:].tobytes()
        assert sequence.cache.export(0, 50) == whole.cache.export(0, 50)


@every_build
@pytest.mark.parametrize("seed", range(4))
def test_any_floats_in_mixed_give_valid_rows_and_can_be_undone(build, seed):
    shape = random_shape(random.Random(seed), layers=3)
    weights = random_weights(str(seed), shape)
    trunk, specification = make_trunk(weights, build), NumpyTrunk(weights)
    lied_to, expected = Sequence(shape, "chat", 30), Sequence(shape, "chat", 30)
    for sequence in (lied_to, expected):
        sequence.mixed.view(np.uint32)[:] = np.random.default_rng(seed).integers(
            2**32, size=sequence.mixed.shape
        )
        sequence.mixed[1, :5] = np.array([[np.nan], [np.inf], [-np.inf], [3e38], [1e-44]])
    assert lied_to.run(trunk).outcome(trunk) == expected.run(specification).outcome(specification)
    for row in read_rows(b"".join(lied_to.rows), shape.hidden):
        assert len({expert for expert, _ in row.picks if expert < shape.experts}) == shape.top_k
    assert np.isfinite(trunk.logits([lied_to.last()])).all()

    again = Sequence(shape, "chat", 30)
    again.cache = lied_to.cache
    again.run(trunk, 3).run(trunk)
    assert again.outcome(trunk) == Sequence(shape, "chat", 30).run(trunk).outcome(trunk)


@every_build
def test_router_ties_go_to_the_lowest_expert(build):
    shape = random_shape(random.Random(0), layers=1, experts=40, top_k=4)
    weights = random_weights("ties", shape)
    router = weights.layers[0].router
    router.scales[:], router.bias[:], router.bias[[30, 7]] = 0, 0, 1
    (row,) = read_rows(Sequence(shape, "one", 1).run(make_trunk(weights, build)).rows[0], shape.hidden)
    assert [expert for expert, _ in row.picks] == [7, 30, 0, 1]


@every_build
@pytest.mark.parametrize(
    ("position", "layer", "mixed_bytes", "cause"),
    [
        (9, 0, None, "fit its cache"),
        (-1, 0, None, "fit its cache"),
        (0, 2, 128, "layer of the model"),
        (0, -1, 128, "layer of the model"),
        (0, 1, None, "unless that is layer 0"),
        (0, 1, 127, "one float32 for each"),
    ],
)
def test_a_bad_step_is_refused(build, position, layer, mixed_bytes, cause):
    shape = random_shape(random.Random(0), layers=2, hidden=16)
    trunk = make_trunk(random_weights("bad", shape), build)
    mixed = mixed_bytes and bytes(mixed_bytes)
    with pytest.raises(BadInput, match=cause):
        trunk.advance([(KVCache(shape, 10), np.ones((2, 16), np.float32), position, layer, mixed)])


def test_a_cache_refuses_what_does_not_fit():
    shape = random_shape(random.Random(0))
    cache, token = KVCache(shape, 4), bytes(kv_bytes_per_token(shape))
    with pytest.raises(BadInput, match="whole number"):
        cache.load(0, token[1:])
    with pytest.raises(BadInput, match="do not fit"):
        cache.load(3, token * 2)
    with pytest.raises(BadInput, match="do not fit"):
        cache.copy_from(KVCache(shape, 9), 5)
