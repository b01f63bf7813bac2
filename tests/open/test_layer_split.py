"""The emulator counts a call in the second of its result. A dispatcher's counters are read now and then."""

import pytest

from shoal.lab.bench.layer_time import layer_fields
from shoal.lab.fleet.summary import EmulatedCalls
from tests.lab.test_layer_time import DISPATCHER, EMULATED, ENGINE, readings

SLOW_CALLS = 40


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/a-way-that-took-less-than-no-time.md"
)
def test_slow_calls_at_the_start_leave_the_way_to_the_devices_above_zero():
    """Each took a second at its device, and came just after the timed part had begun."""
    dispatcher = readings("c0/dispatcher-0", DISPATCHER, range(-1, 12, 2))
    for reading in dispatcher[1:]:
        reading.totals["sum_calls_total"] += SLOW_CALLS
        reading.totals["sum_call_seconds_total"] += SLOW_CALLS
    emulated = EmulatedCalls(EMULATED.calls + SLOW_CALLS, EMULATED.call_s + SLOW_CALLS, EMULATED.lag_s)
    fields = layer_fields(readings("c0/engine-0", ENGINE) + dispatcher, emulated, 10)
    assert fields["layer_parts_ms"]["to_devices"] > 0
