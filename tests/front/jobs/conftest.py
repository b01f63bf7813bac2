import pytest

from tests.front.jobs.clients import sdk


@pytest.fixture
async def here(rig):
    async with sdk(rig.urls[0]) as client:
        yield client


@pytest.fixture
async def there(rig):
    async with sdk(rig.urls[1]) as client:
        yield client
