import pytest

from shoal.model.toy import make_toy
from tests.front.scripted import Rig


@pytest.fixture(scope="session")
def two_versions(tmp_path_factory):
    """The second has a much shorter context, so it refuses some requests that the first takes."""
    shape = {"layers": 1, "experts": 8, "top_k": 2, "hidden": 32, "intermediate": 16}
    return [
        make_toy(tmp_path_factory.mktemp("toy"), seed=context, context=context, **shape)
        for context in (32768, 256)
    ]


@pytest.fixture
def settings():
    return {}


@pytest.fixture
async def rig(tmp_path, two_versions, settings, steady_clock):
    rig = Rig(tmp_path, two_versions)
    await rig.start(**{"drain_s": 8} | settings)
    yield rig
    await rig.close()
