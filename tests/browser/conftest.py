import pytest

from tests.browser.phone import open_phone


@pytest.fixture
async def phone(tmp_path):
    async with open_phone(tmp_path / "profile") as browser:
        yield browser
