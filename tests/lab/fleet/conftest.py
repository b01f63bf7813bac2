from collections.abc import AsyncIterator

import pytest

from shoal.model.format import Model
from shoal.model.toy import make_toy, vary_toy
from tests.lab.fleet.scenarios import MODEL
from tests.lab.fleet.stage import Stage


@pytest.fixture(scope="session")
def toy_versions(tmp_path_factory: pytest.TempPathFactory) -> tuple[Model, Model]:
    shape = {key: value for key, value in MODEL.items() if not key.startswith("full_")}
    first = make_toy(tmp_path_factory.mktemp("first"), **shape)
    return first, vary_toy(first, tmp_path_factory.mktemp("second"), seed=2)


@pytest.fixture
async def stage(toy_versions: tuple[Model, Model]) -> AsyncIterator[Stage]:
    async with Stage(*toy_versions).serving() as stage:
        yield stage
