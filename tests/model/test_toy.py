"""Toy models, and the reference on them."""

import json
import random

import msgspec
import numpy as np
import pytest
from click.testing import CliRunner

from shoal import reference as reference_module
from shoal.cli.main import main
from shoal.errors import BadInput
from shoal.model.experts.slices import Slice
from shoal.model.experts.work import read_rows
from shoal.model.format import Model
from shoal.model.toy import make_toy, toy_words, vary_toy
from shoal.model.trunk.forward import Trunk
from shoal.model.trunk.sampling import FIRST_DIGEST, chain, sample
from shoal.reference import Reference, run_experts
from shoal.text.request import Resolved

# If these change, so does every answer: raise ARITHMETIC_LEVEL.
GOLDEN_VERSION = "95c81fe5aca4e7e4a6163a169fd823813731f8ad5d664f5091704cae6cea00f3"
GOLDEN = {
    (0.0, 1.0): (
        " and after again slow fish down keep slow fish grass",
        "3f9b124ec5eb54b08118db37cede32beedbf04e96a3c56afacfcf58f98af498a",
    ),
    (0.7, 1.0): (
        " squid here flow calm large run beach harbor all cross",
        "4c40539224888c995a36c3bea18afaedaf722b2e2d3cdbb693d442d7c2466f30",
    ),
    (1.3, 0.6): (
        " swim here gather day light reach coast moon cave eel",
        "51cecf8465b5a7653c0439bb922c56456d6e69fe6d79caa9ffcb638c2caf8ba6",
    ),
}


@pytest.fixture(scope="module")
def toy(tmp_path_factory):
    return make_toy(tmp_path_factory.mktemp("toy"), seed=1)


def question(prompt=(3, 1, 4, 1, 5), temperature=0.7, top_p=1.0, max_tokens=10, stop=(), seed=7):
    return Resolved(list(prompt), temperature, top_p, max_tokens, list(stop), seed)


def count_picks(model, monkeypatch):
    """[layers, experts], over a few chats of random words."""
    shape, rng = model.manifest.architecture, random.Random(0)
    counts = np.zeros((shape.layers, shape.experts))

    def counting(slices, floor, rows, top_k, compute):
        for row in read_rows(rows, shape.hidden):
            counts[slices[0].layer, [expert for expert, _ in row.picks]] += 1
        return run_experts(slices, floor, rows, top_k)

    monkeypatch.setattr(reference_module, "run_experts", counting)
    reference = Reference(model)
    for _ in range(8):
        list(reference.logits(rng.choices(range(len(toy_words())), k=120), 119))
    return counts


def test_golden_answers(toy):
    assert toy.version == GOLDEN_VERSION
    for (temperature, top_p), expected in GOLDEN.items():
        answer = Reference(toy).generate(question(temperature=temperature, top_p=top_p))
        assert (answer.text, answer.digest.hex()) == expected


def test_the_engines_trunk_and_sampler_give_the_references_answer(toy):
    asked, trunk, manifest = question(top_p=0.9), Trunk(toy), toy.manifest
    slices = [tuple(Slice.load(toy.path(info.hash)) for info in layer) for layer in manifest.slices]
    cache, tokens, position, digest = trunk.new_cache(15), list(asked.prompt), 0, FIRST_DIGEST
    while len(tokens) < 15:
        hidden, expert_output = trunk.embed(tokens[position:]), None
        for layer, floor in enumerate(manifest.floors):
            (rows,) = trunk.advance([(cache, hidden, position, layer, expert_output)])
            expert_output = run_experts(slices[layer], floor, rows, manifest.architecture.top_k)
        (logits,) = trunk.logits([(hidden, expert_output[-hidden[0].nbytes :])])
        position, digest = len(tokens), chain(digest, logits)
        tokens.append(sample(logits, asked.seed, position, asked.temperature, asked.top_p))
    answer = Reference(toy).generate(asked)
    assert (tokens[5:], digest) == (answer.tokens, answer.digest)


def test_replay_agrees_with_generate_whatever_came_before(toy):
    rng, used = random.Random(0), Reference(toy)
    long = rng.choices(range(200), k=600)
    for prompt in (long[:9], long, long[:520], [*long[:30], 7, 7], long[:1], long[:1]):
        answer = Reference(toy).generate(question(prompt))
        tokens, digests = used.replay(prompt, answer.tokens, 7, 0.7, 1.0)
        assert (tokens, digests[-1], len(digests)) == (answer.tokens, answer.digest, 10)
        assert used.generate(question(prompt)) == answer
    assert used.replay(long, [], 7, 0.7, 1.0) == ([], [])


def test_replay_shows_a_wrong_token(toy):
    reference = Reference(toy)
    answer = reference.generate(question())
    wrong = [*answer.tokens[:4], answer.tokens[4] ^ 1, *answer.tokens[5:]]
    tokens, digests = reference.replay(question().prompt, wrong, 7, 0.7, 1.0)
    assert tokens[:5] == answer.tokens[:5] and digests[-1] != answer.digest


def test_a_reply_depends_on_early_context_and_on_every_expert(toy, monkeypatch):
    def digest(prompt):
        return Reference(toy).generate(question(prompt, max_tokens=1)).digest

    shape, honest = toy.manifest.architecture, digest(range(40))
    assert digest([99, *range(1, 40)]) != honest
    for layer in range(shape.layers):
        for pick in range(shape.top_k):

            def muting(slices, floor, rows, top_k, compute, layer=layer, gate_end=-6 * pick):
                muted = bytearray(rows)
                if slices[0].layer == layer:
                    muted[gate_end - 4 : gate_end or None] = bytes(4)
                return run_experts(slices, floor, bytes(muted), top_k)

            monkeypatch.setattr(reference_module, "run_experts", muting)
            assert digest(range(40)) != honest


def test_replies_are_words_and_each_turn_extends_the_last(toy):
    reference, messages, before = Reference(toy), [{"role": "system", "content": "be calm"}], []
    for seed, content in enumerate(["deep blue sea", "Ünïcode, 123 🐟", ""]):
        messages.append({"role": "user", "content": content})
        prompt = reference.text.encode_chat(messages)
        assert prompt[: len(before)] == before
        answer = reference.generate(question(prompt, temperature=2, max_tokens=60, seed=seed))
        assert answer.text.split() == [toy_words()[token] for token in answer.tokens]
        assert (answer.finish_reason, len(answer.tokens)) == ("length", 60)
        messages.append({"role": "assistant", "content": answer.text})
        before = prompt + answer.tokens
    assert reference.text.encode(" ".join(toy_words())) == list(range(len(toy_words())))


@pytest.mark.parametrize(
    ("experts", "top_k", "hot", "share", "layout"),
    [(256, 8, 13, 0.4, "scattered"), (64, 4, 3, 0.4, "adjacent"), (40, 2, 8, 0.8, "scattered")],
)
def test_the_router_has_the_skew_asked_for(tmp_path, monkeypatch, experts, top_k, hot, share, layout):
    skew = {"hot_experts": hot / experts, "hot_share": share, "hot_layout": layout}
    counts = count_picks(make_toy(tmp_path, layers=6, experts=experts, top_k=top_k, **skew), monkeypatch)
    assert np.sort(counts)[:, -hot:].sum() / counts.sum() == pytest.approx(share, abs=0.025)
    spans = np.ptp(counts.argsort()[:, -hot:], axis=1)
    assert (spans == hot - 1).all() == (layout == "adjacent")


@pytest.mark.parametrize(
    ("experts", "top_k", "hot_experts"), [(1, 1, 0.05), (4, 4, 0.5), (8, 4, 0.9), (8, 2, 0)]
)
def test_odd_shapes_answer(tmp_path, experts, top_k, hot_experts):
    shape = {"layers": 1, "experts_per_slice": 3, "hidden": 48, "intermediate": 16}
    model = make_toy(tmp_path, experts=experts, top_k=top_k, hot_experts=hot_experts, **shape)
    assert len(Reference(model).generate(question()).text.split()) == 10


@pytest.mark.parametrize(("experts", "top_k"), [(256, 8), (64, 4), (6, 3), (5, 5)])
def test_a_toy_like_deepseek_uses_its_experts_and_has_its_skew(tmp_path, monkeypatch, experts, top_k):
    options = {"layers": 3, "experts": experts, "top_k": top_k, "architecture": "deepseek_v3"}
    counts = count_picks(make_toy(tmp_path, **options), monkeypatch)
    hot = max(round(0.05 * experts), 1)
    assert (counts > 0).mean() > 0.9
    assert np.sort(counts)[:, -hot:].sum() / counts.sum() == pytest.approx(min(0.4, hot / top_k), abs=0.06)


def test_a_variation_changes_that_share_of_slices_and_the_hot_experts(toy, tmp_path, monkeypatch):
    vary_toy(toy, tmp_path, seed=2, changed=0.25)
    varied = Model.open(tmp_path)
    old, new = ({info.hash for layer in model.manifest.slices for info in layer} for model in (toy, varied))
    assert (len(new - old), len(new & old)) == (4, 12)
    old_hot, new_hot = (np.sort(count_picks(model, monkeypatch).argsort()[:, -3:]) for model in (toy, varied))
    assert (old_hot != new_hot).any(axis=1).all()


@pytest.mark.parametrize(
    "bad", [{"hidden": 50}, {"top_k": 65}, {"layers": 0}, {"hot_share": 1.5}, {"experts_per_slice": 0}]
)
def test_a_bad_shape_is_refused_by_name(tmp_path, bad):
    with pytest.raises(BadInput, match=next(iter(bad))):
        make_toy(tmp_path, **bad)


@pytest.mark.parametrize(
    ("spoil", "cause"),
    [
        (lambda manifest: manifest.update(arithmetic=99), "level 99"),
        (lambda manifest: manifest["ends"].update(hash="../../secret"), "ends.hash"),
        (lambda manifest: manifest["slices"][1].pop(2), "slices of layer 1"),
        (lambda manifest: manifest["floors"].pop(), "floors"),
        (lambda manifest: manifest["architecture"].update(window=5), "window"),
    ],
)
def test_a_bad_manifest_is_refused(toy, spoil, cause):
    manifest = msgspec.json.decode(toy.manifest_bytes)
    spoil(manifest)
    with pytest.raises(BadInput, match=cause):
        Model(msgspec.json.encode(manifest), toy.files)


def test_a_folder_must_be_whole_and_is_not_overwritten(tmp_path):
    model = make_toy(tmp_path, layers=1)
    with pytest.raises(BadInput, match="another model"):
        make_toy(tmp_path, layers=1, seed=9)
    assert Model.open(tmp_path).version == make_toy(tmp_path, layers=1).version
    model.path(model.manifest.ends.hash).write_bytes(b"short")
    with pytest.raises(BadInput, match=model.manifest.ends.hash):
        Model.open(tmp_path)


def test_the_commands_make_a_toy_and_answer_from_it(toy, tmp_path):
    made = CliRunner().invoke(main, ["model", "toy", str(tmp_path), "--seed", "1"])
    assert made.stdout.strip() == toy.version
    body = {"messages": [{"role": "user", "content": "the sea"}], "max_tokens": 5}
    lines = f"{json.dumps(body | {'seed': 3})}\n\n{json.dumps(body)}\n"
    result = CliRunner().invoke(main, ["reference", str(tmp_path)], input=lines)
    completion, reference = json.loads(result.stdout), Reference(toy)
    answer = reference.generate(question(reference.text.encode_chat(body["messages"]), 1, 1, 5, seed=3))
    assert completion["choices"][0]["message"]["content"] == answer.text
    assert completion["shoal"]["logits_digest"] == answer.digest.hex()
    assert completion["system_fingerprint"] == toy.version
    assert result.exit_code == 2 and "line 3" in result.stderr and "seed" in result.stderr


def test_a_toy_with_deepseeks_trunk_has_its_attention_and_speaks_in_words(tmp_path):
    model = make_toy(tmp_path, layers=1, experts=16, architecture="deepseek_v3_trunk")
    shape, trunk = model.manifest.architecture, Trunk(model)
    assert (shape.heads, trunk.kv_bytes_per_token, shape.shared_intermediate) == (128, 584, 2048)
    hidden = trunk.embed([3, 1, 4])
    trunk.advance([(trunk.new_cache(3), hidden, 0, 0, None)])
    logits = trunk.logits([(hidden, bytes(hidden.nbytes))])
    assert logits.shape == (3, 2229) and (logits.argmax(axis=1) < len(toy_words())).all()
