"""Open bugs of imports and uploads."""

import contextlib
import hashlib
from unittest.mock import Mock

import huggingface_hub
import pytest

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.importing import find_or_import
from shoal.model.uploading import Uploader
from tests.model import test_import_runs, test_uploading

deepseek = test_import_runs.deepseek
bucket, model = test_uploading.bucket, test_uploading.model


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an upload compares only sizes")
def test_an_upload_replaces_a_damaged_slice(bucket, model):
    [[info]] = model.manifest.slices
    bucket.files[info.hash] = bytes(info.size_bytes)
    list(Uploader(bucket.url).upload(model.files, [info]))
    assert hashlib.sha256(bucket.files[info.hash]).hexdigest() == info.hash
