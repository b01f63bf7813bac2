from pathlib import Path

import pytest

from shoal.cluster.settings import Settings
from shoal.cluster.steward.planner import Planner
from tests.cluster.test_planner import ROUND_S, settled


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-restore-drill-fenced-the-live-market.md"
)
def test_a_copy_of_a_coordinators_folder_leads_none_of_the_live_dispatchers():
    """The market dials those of its leader's map. No heartbeat in the copy ever moves."""
    live, spare = settled(), Settings(name="spare", dir=Path(), secret_file=Path())
    planner = Planner(spare, live.epoch + 1, live.state, lambda _: 6, bool)
    assert not planner.step(live.state, live.beats, live.wanted, ROUND_S).map.dispatchers
