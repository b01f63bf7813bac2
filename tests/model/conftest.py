import shutil

import pytest

from tests.model.checkpoints import QWEN, make_checkpoint


@pytest.fixture(scope="session")
def qwen_folder(tmp_path_factory):
    folder = tmp_path_factory.mktemp("qwen")
    make_checkpoint(folder, QWEN, "float32")
    return folder


@pytest.fixture
def checkpoint(qwen_folder, tmp_path):
    return shutil.copytree(qwen_folder, tmp_path / "checkpoint")
