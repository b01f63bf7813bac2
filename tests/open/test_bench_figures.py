"""Open bugs of the bench's report."""

import pytest

from shoal.lab.bench.layer_time import layer_fields
from tests.lab.test_layer_time import DISPATCHER, EMULATED, ENGINE, readings

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/emulated-fleet.md")


def test_calls_that_queued_only_in_the_ramp_do_not_lengthen_the_way_to_the_devices():
    """That way is 3 ms in the timed part. The ramp's calls lay unread for 20 s in all."""
    dispatcher = readings("c0/dispatcher-0", DISPATCHER)
    for reading in dispatcher:
        reading.totals["sum_call_seconds_total"] += 20
    fields = layer_fields(readings("c0/engine-0", ENGINE) + dispatcher, EMULATED, 10)
    assert fields["layer_parts_ms"]["to_devices"] == pytest.approx(3, rel=0.1)
