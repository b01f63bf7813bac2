"""Sparse attention: its choice of positions, in every build and against `transformers`."""

import random

import numpy as np
import pytest
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.importing import import_model
from shoal.importing.config import read_config
from shoal.model.format import Indexer, Latent
from shoal.model.trunk.check import random_weights
from shoal.model.trunk.gpu.shapes import check_shape
from shoal.model.trunk.indexer import Index
from shoal.model.trunk.kv_cache import kv_bytes_per_token
from shoal.model.trunk.native import BUILDS, NativeTrunk
from shoal.model.trunk.spec import NumpyTrunk
from shoal.reference import Reference
from shoal.text.tokenizer import Text
from tests.model.checkpoints import COMMON, GLM_5, SPARSE_FAMILIES, make_checkpoint
from tests.model.test_importing import LIMITS, MESSAGES, assert_logits_match
from tests.model.test_trunk import Sequence, every_build, make_trunk, random_shape


def small_shape(indexer, heads=2, **fixed):
    latent = Latent(query_rank=32, rank=64, key_dim=16, value_dim=16)
    sizes = {"layers": 2, "hidden": 64, "kv_heads": 1, "head_dim": 16, "qk_norm": False, "context": 2500}
    return random_shape(random.Random(0), **sizes | fixed, heads=heads, latent=latent, indexer=indexer)


@pytest.mark.parametrize("family", SPARSE_FAMILIES)
def test_choices_and_logits_match_transformers(tmp_path, monkeypatch, family):
    """Rounding swaps a few positions at the cut, which random weights need as much as any others.

    So the choices are compared by themselves, and then `transformers` goes on with ours.
    """
    import torch

    peer, _ = make_checkpoint(tmp_path / "checkpoint", SPARSE_FAMILIES[family])
    model, choose, ours, shared = (
        import_model(tmp_path / "checkpoint", tmp_path / "model"),
        Index.choose,
        [],
        [],
    )

    def recorded(*arguments):
        choose(*arguments)
        ours.append(torch.tensor(arguments[-1]).int())

    def replaced(_module, _inputs, theirs):
        own, most = ours[len(shared)], theirs.shape[-1]
        shared.append(
            np.mean([np.isin(*pair).mean() for pair in zip(own[most:], theirs[0, most:], strict=True)])
        )
        return torch.cat([theirs[0, :most], own[most:]])[None]

    reference = Reference(model)
    with monkeypatch.context() as patch:
        patch.setattr(Index, "choose", recorded)
        list(reference.logits(reference.text.encode_chat(MESSAGES), 0))
    for layer in peer.model.layers:
        if layer.self_attn.indexer:
            layer.self_attn.indexer.register_forward_hook(replaced)
    assert_logits_match(Reference(model), peer, LIMITS["deepseek"])
    assert len(shared) == len(ours) and shared[0] > 0.985 and min(shared) > 0.94, shared


@every_build
@pytest.mark.parametrize("period", [1, 5])
def test_of_equal_scores_the_earliest_are_chosen(build, period):
    """Without RoPE, equal states have equal keys."""
    shape = small_shape(Indexer(heads=3, key_dim=32, positions=48), layers=1)
    weights, sequence = random_weights("ties", shape), Sequence(shape, "ties", 150)
    weights.ends.rope[:] = weights.ends.rope[0]
    sequence.hidden[:] = sequence.hidden[np.arange(150) % period]
    for chosen in sequence.run(make_trunk(weights, build)).hidden[48:, shape.hidden :].astype(int).tolist():
        assert chosen == sorted(set(chosen))
        assert all(at - period in chosen for at in chosen if at >= period)


@every_build
def test_a_short_context_gives_the_bits_of_dense_attention(build):
    sparse = small_shape(Indexer(heads=3, key_dim=32, positions=80))
    hidden = []
    for shape in sparse, replace(sparse, indexer=None):
        sequence = Sequence(shape, "short", 81).run(make_trunk(random_weights("same", shape), build))
        hidden.append(sequence.hidden[:, : shape.hidden])
    assert (hidden[0] == hidden[1]).all(axis=1).tolist() == [True] * 80 + [False]


@pytest.mark.parametrize("build", BUILDS)
def test_threads_share_a_long_context_with_the_same_bits(build):
    shape = small_shape(Indexer(heads=40, key_dim=128, positions=272, reusing_layers=(1,)), heads=70)
    weights, outcomes = random_weights("long", shape), []
    start = (
        Sequence(shape, "long", 2100)
        .run(NativeTrunk(weights, next(iter(BUILDS))), 2040)
        .cache.export(0, 2040)
    )
    for trunk in NumpyTrunk(weights), NativeTrunk(weights, build, threads=3):
        sequence = Sequence(shape, "long", 2100)
        sequence.cache.load(0, start)
        sequence.done = [2040] * shape.layers
        outcomes.append(sequence.run(trunk, 2041).run(trunk).outcome(trunk))
    assert outcomes[0] == outcomes[1]


@pytest.mark.parametrize("build", BUILDS)
def test_an_abandoned_pass_may_find_any_bytes(build):
    shape, rng = (
        small_shape(Indexer(heads=3, key_dim=32, positions=48, reusing_layers=(1,))),
        random.Random(0),
    )
    trunk, sequence = NativeTrunk(random_weights("any", shape), build), Sequence(shape, "any", 200)
    sequence.cache.load(
        0, rng.randbytes(100 * kv_bytes_per_token(shape)) + b"\xff" * 50 * kv_bytes_per_token(shape)
    )
    sequence.done = [150, 150]
    trunk.advance([sequence.step(0, 50)])
    chosen = sequence.hidden[150:, shape.hidden :]
    assert (np.diff(chosen) > 0).all() and chosen.min() >= 0 and (chosen[:, -1] <= np.arange(150, 200)).all()
    chosen[:, :4] = np.nan, -1, 1e30, 200
    assert trunk.advance([sequence.step(1, 50)])[0]


def test_deepseeks_checkpoint_gets_the_template_that_it_lacks(tmp_path):
    make_checkpoint(tmp_path / "checkpoint", SPARSE_FAMILIES["deepseek"])
    (tmp_path / "checkpoint" / "chat_template.jinja").unlink()
    text = Text(import_model(tmp_path / "checkpoint", tmp_path / "model"))
    call = {"function": {"name": "f", "arguments": {"a": 1}}}
    turns = [
        {"role": "user", "content": "A?"},
        {"role": "assistant", "content": "A.", "reasoning_content": "Dropped."},
        {"role": "user", "content": "B?"},
        {"role": "assistant", "content": "", "reasoning_content": "Kept.", "tool_calls": [call]},
        {"role": "tool", "content": "R"},
    ]
    assert text.render(turns, {"thinking": True}) == (
        "<｜begin▁of▁sentence｜><｜User｜>A?<｜Assistant｜></think>A.<｜end▁of▁sentence｜>"
        "<｜User｜>B?<｜Assistant｜><think>Kept.</think>\n\n"
        '<｜DSML｜function_calls>\n<｜DSML｜invoke name="f">\n'
        '<｜DSML｜parameter name="a" string="false">1</｜DSML｜parameter>\n'
        "</｜DSML｜invoke>\n</｜DSML｜function_calls><｜end▁of▁sentence｜>"
        "\n\n<function_results>\n<result>R</result>\n</function_results>\n\n<think>"
    )


def test_the_gpu_trunk_refuses_it_by_name():
    with pytest.raises(BadInput, match="not sparse"):
        check_shape(read_config(COMMON | GLM_5).architecture)


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"indexer_types": ["shared", "full", "full"]}, "begin with full"),
        ({"indexer_types": ["full"]}, "one for each layer"),
        ({"indexer_rope_interleave": False}, "indexer_rope_interleave"),
        ({"layer_types": ["indexed_attention", "linear_attention", "indexed_attention"]}, "layer_types"),
        ({"mlp_layer_types": ["sparse", "dense", "sparse"]}, "mlp_layer_types"),
        ({"index_topk": 100}, "the indexer's positions must be a multiple of 16"),
        ({"q_lora_rank": None}, "query_rank"),
    ],
)
def test_what_it_would_not_reproduce_is_refused_by_name(change, cause):
    with pytest.raises(BadInput, match=cause):
        read_config(COMMON | GLM_5 | change)
