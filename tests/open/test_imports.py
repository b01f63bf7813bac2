"""Open bugs of imports."""

import contextlib
from unittest.mock import Mock

import huggingface_hub
import pytest

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.importing import find_or_import
from tests.model import test_import_runs

deepseek = test_import_runs.deepseek


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/an-import-kept-an-old-wrong-theta.md"
)
def test_a_wrong_theta_is_not_served_without_the_hub_or_its_cache(deepseek, tmp_path, monkeypatch):
    test_import_runs.import_name_with_wrong_theta(deepseek, tmp_path, monkeypatch)
    fresh = Model.open(find_or_import("sea/tiny", tmp_path / "new", print))
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path / "empty"))
    monkeypatch.setattr(huggingface_hub, "hf_hub_download", Mock(side_effect=ConnectionError))
    with contextlib.suppress(BadInput):
        again = Model.open(find_or_import("sea/tiny", tmp_path / "old", print))
        assert again.manifest.files() == fresh.manifest.files()
