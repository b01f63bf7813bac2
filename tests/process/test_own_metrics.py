"""A front's own values are scraped even while its steward is down."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

from shoal.process.role import Role


async def test_a_process_reports_its_own_values_without_its_steward():
    silent = SimpleNamespace(ask=AsyncMock(return_value=None))
    role = SimpleNamespace(name="c0/front-0", _steward=silent, _own_metrics={"ready": 0})
    assert await Role.metrics(role) == {"c0/front-0": {"ready": 0}}
