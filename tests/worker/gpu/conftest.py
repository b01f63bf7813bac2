"""These tests run the real kernels, on Mesa's software Vulkan. That can't show a GPU's races or its speed."""

from pathlib import Path

import pytest

MESA = Path(__file__).parents[3] / ".tools" / "vulkan"


@pytest.fixture
def mesa():
    """The environment in which a process finds it."""
    (driver,) = MESA.glob("share/vulkan/icd.d/lvp_icd.*.json")  # `make tools` installs it.
    return {"VK_DRIVER_FILES": str(driver), "LD_LIBRARY_PATH": str(MESA / "lib"), "LP_NUM_THREADS": "2"}


@pytest.fixture
def software_gpu(mesa, monkeypatch):
    for name, value in mesa.items():
        monkeypatch.setenv(name, value)
