"""The same bits from every build of the trunk, however rows are batched, chunked or cached."""

import itertools
import math
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from msgspec.structs import replace
from threadpoolctl import threadpool_limits

from shoal.errors import BadInput
from shoal.model.arithmetic import EXP_ONE, EXP_SIZE, TABLE_STEPS
from shoal.model.experts.expert import WrongArithmetic
from shoal.model.experts.work import read_rows
from shoal.model.format import Architecture, Indexer, Latent, SigmoidRouter
from shoal.model.trunk import kv_cache
from shoal.model.trunk.check import check_known_answer, random_weights
from shoal.model.trunk.kv_cache import PAGE_TOKENS, KVCache, kv_bytes_per_token
from shoal.model.trunk.native import BUILDS, NativeTrunk, native_sampler
from shoal.model.trunk.noise import float_noise
from shoal.model.trunk.sampling import sample_numpy
from shoal.model.trunk.spec import NumpyTrunk, as_states

every_build = pytest.mark.parametrize("build", ["numpy", *BUILDS])


@pytest.fixture(autouse=True, scope="module")
def one_blas_thread():
    with threadpool_limits(1, "blas"):  # More only spin.
        yield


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


def expert_output_recipes(rng, **fixed):
    """Any of the recipes that DeepSeek-V3 has, with any of the others."""
    drawn = {
        "dense_layers": rng.choice([0, 1, 2]),
        "dense_intermediate": rng.choice([16, 80, 1200]),
        "shared_intermediate": rng.choice([0, 16, 96]),
    }
    if rng.random() < 0.7:
        ranks = {"query_rank": rng.choice([0, 16, 96]), "rank": rng.choice([16, 48, 128, 512])}
        latent = Latent(**ranks, key_dim=rng.choice([16, 48, 128]), value_dim=rng.choice([16, 80]))
        drawn |= {"latent": latent, "heads": rng.choice([1, 3, 8, 35]), "kv_heads": 1, "qk_norm": False}
    if rng.random() < 0.7:
        groups, size = rng.choice([1, 3, 8]), rng.choice([2, 5, 32])
        router = SigmoidRouter(groups=groups, top_groups=rng.randint(1, groups))
        top_k = rng.randint(1, min(size * router.top_groups, 9))
        drawn |= {"sigmoid_router": router, "experts": groups * size, "top_k": top_k}
    return random_shape(rng, **drawn | fixed)


def newer_attention(rng, **fixed):
    """Sparse, or else with a part of each head left out of RoPE."""
    shape = expert_output_recipes(rng, **fixed)
    if not shape.latent:
        unturned = rng.choice([2, shape.head_dim // 2, shape.head_dim - 2])
        return replace(shape, unturned=unturned, qk_norm=True, norm_spans_heads=rng.random() < 0.6)
    indexer = Indexer(
        heads=rng.choice([1, 4, 35]),
        key_dim=shape.head_dim + rng.choice([0, 16, 64]),
        positions=rng.choice([16, 32, 80]),
        reusing_layers=tuple(at for at in range(1, shape.depth) if rng.random() < 0.5),
    )
    return replace(shape, indexer=indexer, latent=replace(shape.latent, query_rank=rng.choice([16, 96])))


every_kind = pytest.mark.parametrize("draw_shape", [random_shape, expert_output_recipes, newer_attention])


class Sequence:
    """Made-up inputs for each position, and all that the trunk makes of them."""

    def __init__(self, shape, label, length):
        self.shape, self.length = shape, length
        self.cache = KVCache(shape, length)
        self.hidden = as_states(shape, float_noise(label, length, shape.hidden))
        self.expert_output = float_noise(f"{label} mixed", shape.layers, length, shape.hidden)
        self.rows = [b""] * shape.layers
        self.done = [0] * shape.layers

    def step(self, layer, count):
        start = self.done[layer]
        self.done[layer] += count
        expert_output = self.expert_output[layer, start : start + count].tobytes() if layer else None
        return self.cache, self.hidden[start : start + count], start, layer, expert_output

    def run(self, trunk, end=None):
        for layer in range(self.shape.layers):
            self.rows[layer] += trunk.advance([self.step(layer, (end or self.length) - self.done[layer])])[0]
        return self

    def last(self):
        return self.hidden, self.expert_output[0, -1].tobytes()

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


@every_kind
@pytest.mark.parametrize("seed", range(24))
def test_same_bits_for_any_build_batch_and_chunking(draw_shape, seed):
    rng = random.Random(seed)
    shape = draw_shape(rng)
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
@pytest.mark.parametrize("latent", [None, Latent(query_rank=256, rank=256, key_dim=64, value_dim=64)])
def test_threads_change_no_bit(build, latent):
    sizes = {"layers": 2, "hidden": 1024, "heads": 8, "head_dim": 64, "vocab": 13000, "qk_norm": False}
    shape = random_shape(random.Random(0), **sizes, kv_heads=1 if latent else 2, latent=latent)
    weights = random_weights("wide", shape)
    trunks = NumpyTrunk(weights), NativeTrunk(weights, build, threads=3)
    expected, threaded = (Sequence(shape, "long", 150).run(trunk).outcome(trunk) for trunk in trunks)
    assert threaded == expected


def test_more_callers_than_the_pool_has_room_for_share_its_threads():
    latent = Latent(query_rank=256, rank=256, key_dim=64, value_dim=64)
    sizes = {"layers": 2, "hidden": 2048, "heads": 35, "kv_heads": 1, "qk_norm": False, "latent": latent}
    shape = random_shape(random.Random(0), **sizes, shared_intermediate=1024)
    weights, build = random_weights("shared", shape), next(iter(BUILDS))

    def outcome(trunk, seed):
        sequences = [Sequence(shape, f"{seed} {length}", length) for length in (3, 300)]
        run_in_any_order(trunk, sequences, random.Random(seed))
        return [sequence.outcome(trunk) for sequence in sequences]

    alone, threaded = NativeTrunk(weights, build), NativeTrunk(weights, build, threads=7)
    with ThreadPoolExecutor(6) as callers:
        together = list(callers.map(outcome, [threaded] * 6, range(6)))
    assert together == [outcome(alone, seed) for seed in range(6)]


@pytest.mark.parametrize("build", BUILDS)
@pytest.mark.parametrize("rank", [96, 512])
def test_batches_that_fill_matrix_registers_give_the_same_bits(build, rank):
    """Whole and partial blocks of rows, of inputs and of positions, for 32 heads at once."""
    latent = Latent(query_rank=208, rank=rank, key_dim=128, value_dim=32)
    sizes = {"layers": 1, "hidden": 1104, "heads": 32, "kv_heads": 1, "head_dim": 64, "qk_norm": False}
    shape = random_shape(random.Random(0), **sizes, latent=latent, shared_intermediate=96, vocab=300)
    weights = random_weights("matrices", shape)
    trunks = NumpyTrunk(weights), NativeTrunk(weights, build)
    expected, actual = (Sequence(shape, "long", 5 * 64 + 19).run(trunk).outcome(trunk) for trunk in trunks)
    assert actual == expected


@pytest.mark.parametrize("build", BUILDS)
@pytest.mark.parametrize("rows", [1, 20])
def test_the_largest_products_do_not_overflow(build, rows):
    shape = random_shape(random.Random(0), layers=1, hidden=2048, vocab=32)
    weights = random_weights("extreme", shape)
    weights.ends.head.panels[:] = -128
    weights.ends.norm[:] = 1
    hidden = np.zeros((rows, shape.hidden), np.float32)
    hidden[:, ::64] = -1  # Rotated, every value is the peak.
    lasts = [(hidden, bytes(hidden.nbytes))]
    assert NativeTrunk(weights, build).logits(lasts).tobytes() == NumpyTrunk(weights).logits(lasts).tobytes()


@pytest.mark.parametrize("latent", [None, Latent(query_rank=0, rank=16, key_dim=16, value_dim=16)])
def test_a_long_context_of_the_largest_values_does_not_overflow(latent):
    """Every position has the same key, so all have the greatest weight, and values at their limit."""
    sizes = {"layers": 1, "hidden": 16, "heads": 2, "kv_heads": 1, "head_dim": 16, "qk_norm": False}
    shape = random_shape(random.Random(0), **sizes, context=40_000, attention_scale=1e-20, latent=latent)
    weights = random_weights("long", shape)
    token = bytes([127] * (kv_bytes_per_token(shape) - 8)) + np.float32([0.99, 0.99]).tobytes()
    outcomes = set()
    for build in ["numpy", *BUILDS]:
        cache, hidden = KVCache(shape, shape.context), float_noise("last", 5, shape.hidden)
        cache.load(0, token * (shape.context - 5))
        make_trunk(weights, build).advance([(cache, hidden, shape.context - 5, 0, None)])
        outcomes.add(hidden.tobytes())
    assert len(outcomes) == 1


@every_build
@every_kind
@pytest.mark.parametrize("seed", range(4))
def test_a_shared_or_exported_prefix_gives_the_same_bits(build, draw_shape, seed):
    rng = random.Random(seed)
    shape, prefix = draw_shape(rng), rng.randint(PAGE_TOKENS, 149)
    trunk = make_trunk(random_weights(str(seed), shape), build)
    whole = Sequence(shape, "chat", 150).run(trunk)
    sibling = Sequence(shape, "chat", 150)
    sibling.hidden[prefix:] *= -3  # It shares the prefix only.
    siblings_own = sibling.run(trunk).cache.export(0, 150)
    sharing, loaded = Sequence(shape, "chat", 150), Sequence(shape, "chat", 150)
    full = prefix // PAGE_TOKENS
    sharing.cache.pages[: full + 1] = [*sibling.cache.pages[:full], sibling.cache.pages[full].copy()]
    exported = b"".join(sibling.cache.export(at, min(at + 7, prefix)) for at in range(0, prefix, 7))
    assert len(exported) == prefix * kv_bytes_per_token(shape)
    loaded.cache.load(0, exported)
    for sequence in (sharing, loaded):
        sequence.done = [prefix] * shape.layers
        sequence.run(trunk)
        assert sequence.hidden[prefix:].tobytes() == whole.hidden[prefix:].tobytes()
        assert sequence.cache.export(0, 150) == whole.cache.export(0, 150)
    assert sibling.cache.export(0, 150) == siblings_own


@every_build
def test_logits_of_several_rows_are_those_of_each(build):
    shape = random_shape(random.Random(0), vocab=33)
    trunk = make_trunk(random_weights("chain", shape), build)
    hidden, expert_output = float_noise("chain", 2, 80, shape.hidden)
    each = trunk.logits([(hidden[: row + 1], expert_output[row].tobytes()) for row in range(80)])
    chains = trunk.logits([(hidden[:9], expert_output[3:9].tobytes()), (hidden, expert_output[9:].tobytes())])
    assert chains.shape == (77, 33) and chains.tobytes() == each[3:].tobytes()
    for wrong in (None, b"", expert_output[0].tobytes()[:-1], expert_output[:3].tobytes()):
        with pytest.raises(BadInput, match="`mixed`"):
            trunk.logits([(hidden[:2], wrong)])


@pytest.mark.parametrize("seed", range(4))
def test_a_model_without_experts_takes_one_step(seed):
    no_experts = {"layers": 0, "experts": 0, "top_k": 0, "intermediate": 0, "sigmoid_router": None}
    shape = expert_output_recipes(random.Random(seed), **no_experts, dense_layers=3)
    weights, outcomes = random_weights("dense", shape), set()
    for build in ["numpy", *BUILDS]:
        for cuts in ([0, 100], [0, 1, 70, 100]):
            trunk, cache = make_trunk(weights, build), KVCache(shape, 100)
            hidden = float_noise("dense", 100, shape.hidden)
            steps = [(cache, hidden[start:end], start, 0, None) for start, end in itertools.pairwise(cuts)]
            assert not any(trunk.advance(steps))
            outcomes.add(trunk.logits([(hidden, None)]).tobytes())
    assert len(outcomes) == 1


@pytest.mark.parametrize("build", BUILDS)
def test_other_threads_run_during_a_long_step_and_may_drop_its_pages(build):
    shape = random_shape(random.Random(0), layers=1, hidden=64, context=4000)
    trunk = make_trunk(random_weights("long", shape), build)
    expected, sequence = Sequence(shape, "long", 4000).run(trunk), Sequence(shape, "long", 4000)
    first, last = sequence.hidden[[0, -1]].copy()
    with ThreadPoolExecutor() as pool:
        running = pool.submit(sequence.run, trunk)
        while (sequence.hidden[0] == first).all():
            pass
        was_midway = (sequence.hidden[-1] == last).all()
        sequence.cache.pages.clear()
    assert was_midway and running.result().rows == expected.rows


@every_build
@every_kind
@pytest.mark.parametrize("seed", range(4))
def test_any_floats_in_mixed_give_valid_rows_and_can_be_undone(build, draw_shape, seed):
    shape = draw_shape(random.Random(seed), layers=3)
    weights = random_weights(str(seed), shape)
    trunk, specification = make_trunk(weights, build), NumpyTrunk(weights)
    lied_to, expected = Sequence(shape, "chat", 30), Sequence(shape, "chat", 30)
    for sequence in (lied_to, expected):
        sequence.expert_output.view(np.uint32)[:] = np.random.default_rng(seed).integers(
            2**32, size=sequence.expert_output.shape
        )
        sequence.expert_output[1, :5] = np.array([[np.nan], [np.inf], [-np.inf], [3e38], [1e-44]])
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
    router = weights.layers[0].routing.router
    router.scales[:], router.bias[:], router.bias[[30, 7]] = 0, 0, 1
    (row,) = read_rows(Sequence(shape, "one", 1).run(make_trunk(weights, build)).rows[0], shape.hidden)
    assert [expert for expert, _ in row.picks] == [7, 30, 0, 1]


@every_build
@pytest.mark.parametrize(
    ("position", "layer", "expert_output_bytes", "cause"),
    [
        (PAGE_TOKENS - 1, 0, None, "fit its cache"),
        (-1, 0, None, "fit its cache"),
        (0, 2, 128, "layer of the model"),
        (0, -1, 128, "layer of the model"),
        (0, 1, None, "unless that is layer 0"),
        (0, 1, 127, "one float32 for each"),
    ],
)
def test_a_bad_step_is_refused(build, position, layer, expert_output_bytes, cause):
    shape = random_shape(random.Random(0), layers=2, hidden=16)
    trunk = make_trunk(random_weights("bad", shape), build)
    expert_output = expert_output_bytes and bytes(expert_output_bytes)
    with pytest.raises(BadInput, match=cause):
        trunk.advance([(KVCache(shape, 10), np.ones((2, 16), np.float32), position, layer, expert_output)])


def test_a_cache_refuses_what_does_not_fit():
    shape = random_shape(random.Random(0))
    cache, token = KVCache(shape, 4), bytes(kv_bytes_per_token(shape))
    with pytest.raises(BadInput, match="whole number"):
        cache.load(0, token[1:])
    with pytest.raises(BadInput, match="do not fit"):
        cache.load(PAGE_TOKENS - 1, token * 2)
    with pytest.raises(BadInput, match="do not fit"):
        cache.export(0, PAGE_TOKENS + 1)


@pytest.mark.parametrize("build", BUILDS)
def test_layers_may_have_unlike_caches(build, monkeypatch):
    """Here one has a second head that no kernel reads, as an index for sparse attention would be."""
    shape = random_shape(random.Random(1), layers=3, heads=2, kv_heads=1, context=1101)
    weights = random_weights("unlike", shape)
    usual = Sequence(shape, "chat", 150).run(NativeTrunk(weights, build))
    first, second, third = kv_cache.layer_caches(shape)
    monkeypatch.setattr(kv_cache, "layer_caches", lambda _: [first, second._replace(heads=2), third])
    monkeypatch.setattr(kv_cache, "_layout", kv_cache._layout.__wrapped__)
    unlike, loaded = Sequence(shape, "chat", 150).run(NativeTrunk(weights, build)), KVCache(shape, 150)
    assert unlike.hidden.tobytes() == usual.hidden.tobytes()
    loaded.load(0, exported := unlike.cache.export(0, 150))
    assert len(exported) == len(usual.cache.export(0, 150)) * 4 // 3
    for layer in range(3):
        for part, right in zip(loaded.read(layer, 150), usual.cache.read(layer, 150), strict=True):
            assert np.array_equal(part[:, :1], right)
