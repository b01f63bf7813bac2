"""No answer rests on bytes that were not verified, wherever a model is opened."""

from types import SimpleNamespace

import psutil
import pytest

from shoal.model.format import Damaged, Model
from shoal.model.toy import make_toy
from shoal.model.trunk.forward import Trunk
from shoal.reference import Reference
from shoal.text.tokenizer import Text

PARTS = {
    "layer": lambda manifest: manifest.layers[-1],
    "ends": lambda manifest: manifest.ends,
    "tokenizer": lambda manifest: manifest.tokenizer,
    "slice": lambda manifest: manifest.slices[-1][0],
}


@pytest.fixture
def toy(tmp_path):
    return make_toy(tmp_path)


def zero_the_middle(path):
    with path.open("r+b") as file:
        size = path.stat().st_size
        file.seek(size // 2)
        file.write(bytes(size // 4))


def logits(reference, tokens):
    return [row.tobytes() for row in reference.logits(tokens, 0)]


@pytest.mark.parametrize(
    ("part", "load"),
    [("layer", Trunk), ("ends", Trunk), ("tokenizer", Text), *((part, Reference) for part in PARTS)],
)
def test_a_damaged_file_is_refused_by_name(toy, tmp_path, part, load):
    info = PARTS[part](toy.manifest)
    zero_the_middle(toy.path(info.hash))
    with pytest.raises(Damaged, match=info.hash):
        load(Model.open(tmp_path))


def test_damage_after_loading_changes_no_answer(toy):
    expected, reference = logits(Reference(toy), [5, 6, 7]), Reference(toy)
    for name in toy.manifest.files():
        zero_the_middle(toy.path(name))
    assert logits(reference, [5, 6, 7]) == expected


def test_experts_that_do_not_fit_in_memory_are_verified_on_every_pass(toy, monkeypatch):
    expected = logits(Reference(toy), [5, 6, 7])
    monkeypatch.setattr(psutil, "virtual_memory", lambda: SimpleNamespace(available=0))
    reference = Reference(toy)
    assert logits(reference, [5, 6, 7]) == expected
    zero_the_middle(toy.path(toy.manifest.slices[0][0].hash))
    with pytest.raises(Damaged):
        logits(reference, [8])
