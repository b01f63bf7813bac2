"""An import that an earlier importer made is checked once against its checkpoint."""

import shutil
from unittest.mock import Mock

import huggingface_hub
import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from shoal.errors import BadInput
from shoal.importing import find_or_import, reuse
from shoal.importing.checkpoint import Checkpoint
from shoal.model.format import MANIFEST_NAME, Model
from tests.model import test_import_runs
from tests.model.checkpoints import make_checkpoint_with_module
from tests.model.test_import_runs import Hub, edit_json, import_name_with_wrong_theta

deepseek = test_import_runs.deepseek
NAME = "sea/tiny"
MISREADINGS = {
    "stop tokens": lambda old: {"stop_tokens": [*old.stop_tokens, max(old.stop_tokens) + 1]},
    "sampling": lambda old: {"sampling_defaults": {"top_k": 3.0}},
    "length": lambda old: {"default_max_tokens": 7},
    "template": lambda old: {"chat": replace(old.chat, template="")},
    "shape": lambda old: {"architecture": replace(old.architecture, norm_epsilon=0.5)},
    "tokenizer": lambda old: {"tokenizer": old.ends},
}


@pytest.fixture
def place(deepseek, tmp_path, monkeypatch):
    """A right import by name, without its importer's stamp."""
    import_name_with_wrong_theta(deepseek, tmp_path, monkeypatch)
    place = find_or_import(NAME, tmp_path / "old", print)
    (place / "importer.stamp").unlink()
    return place


def go_offline(monkeypatch):
    for name in "model_info", "hf_hub_download":
        monkeypatch.setattr(huggingface_hub, name, Mock(side_effect=ConnectionError))


def misread(place, what):
    old = Model.open(place).manifest
    (place / MANIFEST_NAME).write_bytes(msgspec.json.encode(replace(old, **MISREADINGS[what](old))))


def test_a_wrong_theta_is_not_served_without_the_hub_or_its_cache(deepseek, tmp_path, monkeypatch):
    import_name_with_wrong_theta(deepseek, tmp_path, monkeypatch)
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path / "empty"))
    go_offline(monkeypatch)
    place = tmp_path / "old" / "sea--tiny"
    with pytest.raises(BadInput, match=f"--model {place}"):
        find_or_import(NAME, place.parent, print)
    assert find_or_import(str(place), place.parent, print) == place


@pytest.mark.parametrize("what", MISREADINGS)
def test_any_setting_that_was_misread_is_imported_again(place, what):
    right = Model.open(place).version
    misread(place, what)
    assert Model.open(find_or_import(NAME, place.parent, print)).version == right


def test_a_right_import_stays_as_it_is_and_needs_the_hub_only_once(place, monkeypatch):
    version, said = Model.open(place).version, []
    assert find_or_import(NAME, place.parent, said.append) == place
    go_offline(monkeypatch)
    assert find_or_import(NAME, place.parent, said.append) == reuse(place, said.append) == place
    assert (Model.open(place).version, said) == (version, [])


def test_the_default_length_of_an_earlier_release_is_no_misreading(place):
    old, said = replace(Model.open(place).manifest, default_max_tokens=1024), []
    (place / MANIFEST_NAME).write_bytes(msgspec.json.encode(old))
    assert find_or_import(NAME, place.parent, said.append) == place and not said


def test_an_import_stays_although_its_name_has_a_later_commit(place, tmp_path, monkeypatch):
    snapshots, later, said = tmp_path / "hub" / "models--sea--tiny" / "snapshots", "2" * 40, []
    edit_json(shutil.copytree(snapshots / Hub.COMMIT, snapshots / later) / "config.json", rms_norm_eps=0.01)
    monkeypatch.setattr(huggingface_hub.model_info.return_value, "sha", later)
    monkeypatch.setattr(
        huggingface_hub, "hf_hub_download", lambda _, file, revision: snapshots / revision / file
    )
    assert find_or_import(NAME, place.parent, said.append) == place and not said


def test_a_wrong_import_that_must_be_kept_does_not_stop_its_successor_offline(place, monkeypatch):
    misread(place, "stop tokens")
    (place / "notes.txt").write_text("mine")
    successor = find_or_import(NAME, place.parent, print)
    go_offline(monkeypatch)
    assert find_or_import(NAME, place.parent, print) == successor != place


def test_a_start_without_a_source_checks_its_last_import_too(place, deepseek):
    right = Model.open(place).version
    misread(place, "stop tokens")
    assert Model.open(reuse(place, print)).version == right
    ((of_folder := find_or_import(str(deepseek), place.parent, print)) / "importer.stamp").unlink()
    with pytest.raises(BadInput, match="Give that checkpoint again"):
        reuse(of_folder, print)


WRONG_WEIGHTS = {
    "head": lambda name: name == "lm_head.weight",
    "a norm": lambda name: name.endswith("7.input_layernorm.weight"),
    "a router": lambda name: name.endswith("7.mlp.gate.weight"),
    "an expert": lambda name: "7.mlp.experts." in name and "up_proj" in name,
}


def import_wrongly(monkeypatch, source, imports, what):
    tensor = Checkpoint.tensor

    def wrongly(self, name, *rows):
        return tensor(self, name, *rows) * np.float32(1.01 if WRONG_WEIGHTS[what](name) else 1)

    with monkeypatch.context() as earlier:
        earlier.setattr(Checkpoint, "tensor", wrongly)
        return find_or_import(source, imports, print)


@pytest.mark.parametrize("what", WRONG_WEIGHTS)
def test_wrong_weights_are_imported_again(place, tmp_path, monkeypatch, what):
    wrong, right = import_wrongly(monkeypatch, NAME, tmp_path / "wrong", what), Model.open(place).version
    (wrong / "importer.stamp").unlink()
    assert Model.open(wrong).version != right
    assert Model.open(find_or_import(NAME, wrong.parent, print)).version == right
    assert list(wrong.parent.iterdir()) == [wrong]


def test_the_first_releases_import_is_checked_though_its_settings_were(place, tmp_path, monkeypatch):
    """It has no stamp of its source, and 0.4.0 gave it the importer's."""
    wrong = import_wrongly(monkeypatch, NAME, tmp_path / "wrong", "head")
    shutil.copy(wrong / "importer.stamp", place)
    for each in wrong, place:
        (each / "source.stamp").unlink()
        assert Model.open(reuse(each, print)).version == Model.open(place).version
    go_offline(monkeypatch)
    assert reuse(place, print) == place


def test_a_right_import_with_a_multi_token_module_stays(tmp_path):
    (folder := tmp_path / "checkpoint").mkdir()
    make_checkpoint_with_module(folder)
    ((place := find_or_import(str(folder), tmp_path / "old", print)) / "importer.stamp").unlink()
    said = []
    assert Model.open(find_or_import(str(folder), place.parent, said.append)).manifest.draft_layers
    assert not said
