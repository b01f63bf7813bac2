import pytest

from shoal.front.jobs import clock
from tests.front.jobs.clients import sdk


@pytest.fixture(autouse=True)
def unsynchronised(monkeypatch):
    """Tests move the time, which this machine's kernel must not vouch for."""
    monkeypatch.setattr(clock, "is_synchronised", lambda: False)


@pytest.fixture
async def here(rig):
    async with sdk(rig.urls[0]) as client:
        yield client


@pytest.fixture
async def there(rig):
    async with sdk(rig.urls[1]) as client:
        yield client
