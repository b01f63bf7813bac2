import pytest

from shoal.front.jobs import clock
from tests.front.jobs.clients import sdk
from tests.front.scripted import until


@pytest.fixture(autouse=True)
def unsynchronised(monkeypatch):
    """Tests move the time, which this machine's kernel must not vouch for."""
    monkeypatch.setattr(clock, "is_synchronised", lambda: False)


@pytest.fixture
async def heard(rig):
    """A front's first job waits for the others' time, which would use up a short deadline."""
    await until(lambda: all(front._jobs.clock.is_sure.is_set() for front in rig.fronts))


@pytest.fixture
async def here(rig, heard):
    async with sdk(rig.urls[0]) as client:
        yield client


@pytest.fixture
async def there(rig, heard):
    async with sdk(rig.urls[1]) as client:
        yield client
