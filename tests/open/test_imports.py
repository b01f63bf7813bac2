"""Open bugs of imports."""

import huggingface_hub
import pytest

from shoal.model.format import Model
from shoal.model.importing import find_or_import
from tests.model import test_import_runs

deepseek = test_import_runs.deepseek


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/an-import-kept-an-old-wrong-theta.md"
)
def test_a_names_wrong_theta_is_not_kept_once_the_hubs_cache_is_empty(deepseek, tmp_path, monkeypatch):
    test_import_runs.import_name_with_wrong_theta(deepseek, tmp_path, monkeypatch)
    monkeypatch.setattr(huggingface_hub.constants, "HF_HUB_CACHE", str(tmp_path / "empty"))
    again, fresh = (Model.open(find_or_import("sea/tiny", tmp_path / name, print)) for name in ("old", "new"))
    assert again.manifest.files() == fresh.manifest.files()
