"""The multi-token module against float32: a decoder layer of `transformers`, joined as SGLang joins it."""

import copy

import numpy as np
import pytest

from shoal.importing import import_model
from shoal.model.experts.slices import Slice
from shoal.model.picks import read_slice_picks
from shoal.model.toy import make_toy, vary_toy
from shoal.model.trunk.forward import Trunk
from shoal.model.trunk.multi_token import DraftStep
from shoal.reference import Reference, run_experts
from tests.model.checkpoints import FAMILIES, make_checkpoint_with_module, store_in_fp8

TOKENS = np.random.default_rng(0).integers(400, size=150).tolist()
ROWS = len(TOKENS) - 2


def our_logits(model):
    """The module's after the model's rows, and after its own."""
    trunk, manifest = Trunk(model), model.manifest
    cache, hidden, expert_output = trunk.new_cache(ROWS), trunk.embed(TOKENS[:ROWS]), None

    def experts(layer, rows):
        slices = tuple(Slice.load(model.path(info.hash)) for info in manifest.slices[layer])
        return run_experts(slices, manifest.floors[layer], rows, manifest.architecture.top_k)

    for layer in range(manifest.architecture.layers):
        expert_output = experts(layer, *trunk.advance([(cache, hidden, 0, layer, expert_output)]))
    module = trunk.multi_token
    for ahead, follow in enumerate([module.follow_model, module.follow_itself], 1):
        ((hidden, rows),) = follow([DraftStep(cache, 0, hidden, expert_output, TOKENS[ahead:][:ROWS])])
        expert_output = experts(-1, rows)
        yield module.logits([(hidden, expert_output)])


def their_logits(peer, rest, mistake=None):
    import torch

    *layers, own = peer.model.layers

    def through(layers, inputs):
        peer.model.layers = torch.nn.ModuleList(layers)
        return peer.model(inputs_embeds=inputs[None], use_cache=False).last_hidden_state[0]

    def norm(x, weight):
        return torch.nn.functional.rms_norm(x, weight.shape, weight, peer.config.rms_norm_eps)

    last_norm, peer.model.norm = peer.model.norm, torch.nn.Identity()
    logits = []
    with torch.no_grad():
        embedded = rest["embed_tokens"][TOKENS]
        states = through(layers, embedded[:ROWS])
        states = states if mistake == "no last norm" else last_norm(states)
        for ahead in (0, 1) if mistake == "the same token" else (1, 2):
            halves = [norm(embedded[ahead:][:ROWS], rest["enorm"]), norm(states, rest["hnorm"])]
            joined = torch.cat(halves[::-1] if mistake == "the state first" else halves, dim=-1)
            states = norm(through([own], joined @ rest["eh_proj"].T), rest["shared_head.norm"])
            logits.append((states @ rest["shared_head.head"].T).numpy())
    peer.model.layers, peer.model.norm = torch.nn.ModuleList([*layers, own]), last_norm
    return logits


def rounded_to_int8(peer, rest):
    peer, rest = copy.deepcopy((peer, rest))
    matrices = [each.data for each in peer.model.layers.parameters() if each.ndim > 1]
    for matrix in *matrices, rest["eh_proj"], rest["shared_head.head"]:
        step = matrix.abs().amax(dim=-1, keepdim=True) / 127
        matrix.copy_((matrix / step).round() * step)
    return peer, rest


def errors(ours, theirs):
    pairs = zip(ours, theirs, strict=True)
    return [np.median(np.linalg.norm(a - b, axis=1) / np.linalg.norm(b, axis=1)) for a, b in pairs]


@pytest.mark.parametrize("family", [name for name in FAMILIES if "deepseek" in name or "glm" in name])
def test_its_logits_are_within_rounding_of_float32(tmp_path, family):
    peer, rest = make_checkpoint_with_module(tmp_path / "checkpoint", FAMILIES[family])
    ours = list(our_logits(import_model(tmp_path / "checkpoint", tmp_path / "model", slice_mb=0.12)))
    exact = their_logits(peer, rest)
    rounding = np.array(errors(their_logits(*rounded_to_int8(peer, rest)), exact))
    assert all(errors(ours, exact) < 2 * rounding)  # Shoal rounds its activations and its cache too.
    for mistake in "no last norm", "the same token", "the state first":
        assert all(errors(ours, their_logits(peer, rest, mistake)) > 3 * rounding)


def test_it_is_imported_from_fp8_and_changes_no_logit(tmp_path):
    import safetensors.torch

    folder = tmp_path / "checkpoint"
    peer, rest = make_checkpoint_with_module(folder)
    store_in_fp8(folder)
    model = import_model(folder, tmp_path / "model")
    assert max(errors(our_logits(model), their_logits(peer, rest))) < 0.25  # These weights are not rounded.
    assert list(map(len, read_slice_picks(model))) == list(map(len, model.manifest.slices))

    stored = safetensors.torch.load((folder / "model.safetensors").read_bytes())
    del stored["model.layers.3.hnorm.weight"]
    safetensors.torch.save_file(stored, folder / "model.safetensors")
    plain = import_model(folder, tmp_path / "plain")
    assert b"draft" not in plain.manifest_bytes
    assert plain.manifest.files().keys() < model.manifest.files().keys()
    assert np.array_equal(*(list(Reference(each).logits(TOKENS, 0)) for each in (model, plain)))


def test_a_toy_keeps_its_logits_and_a_varied_one_its_module(tmp_path):
    toys = [make_toy(tmp_path / str(has), multi_token=has) for has in (False, True)]
    assert np.array_equal(*(list(Reference(each).logits(range(70), 0)) for each in toys))
    assert Trunk(vary_toy(toys[1], tmp_path / "varied", seed=1)).multi_token
