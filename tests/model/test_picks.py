"""A calibration's count of picks."""

import random

import numpy as np
import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.picks import PICKS_NAME, read_slice_picks
from shoal.model.toy import make_toy, toy_words


def model_command(*arguments):
    return CliRunner().invoke(main, ["model", *map(str, arguments)])


def test_a_toys_calibration_foretells_another_text_and_changes_no_version(tmp_path):
    folder, text = tmp_path / "toy", tmp_path / "chats.txt"
    model_command("toy", folder, "--experts-per-slice", 2)
    plain, model = make_toy(tmp_path / "plain", experts_per_slice=2), Model.open(folder)
    expected = np.ravel(read_slice_picks(model))
    text.write_text(" ".join(random.Random(1).choices(toy_words(), k=3000)), "utf-8-sig")
    assert model_command("calibrate", folder, "--text", text).exit_code == 0
    counted = np.ravel(read_slice_picks(model))
    assert counted.sum() == 3000 * 4 * 4 and np.corrcoef(expected, counted)[0, 1] > 0.95
    assert Model.open(folder).version == plain.version and read_slice_picks(plain) == []


@pytest.mark.parametrize("content", [b"", b"\xff", b"[[1]]", b"[[-1, 1, 1, 1]]", b"{}"])
def test_unusable_picks_are_refused_by_name(tmp_path, content):
    model = make_toy(tmp_path, layers=1, experts=4)
    (tmp_path / PICKS_NAME).write_bytes(content)
    with pytest.raises(BadInput, match=r"picks\.json.*shoal model calibrate"):
        read_slice_picks(model)


@pytest.mark.parametrize(
    ("text", "cause"), [(b"", "empty"), (b"\xff", "UTF-8"), (b"a " * 60_000, "at most")], ids=len
)
def test_an_unusable_text_is_refused(tmp_path, text, cause):
    make_toy(tmp_path, layers=1, experts=4)
    (tmp_path / "text").write_bytes(text)
    result = model_command("calibrate", tmp_path, "--text", tmp_path / "text")
    assert result.exit_code == 2 and cause in result.output
