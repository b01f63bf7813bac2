import numpy as np
import pytest

from tests.browser.phone import open_phone
from tests.browser.scripted import Script


@pytest.fixture
async def phone(tmp_path):
    async with open_phone(tmp_path / "profile") as browser:
        yield browser


@pytest.fixture
async def script():
    async with Script().serve() as served:
        yield served


@pytest.fixture
def rng():
    return np.random.default_rng(0)
