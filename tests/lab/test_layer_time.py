import pytest

from shoal.lab.bench.gauges import note_metrics
from shoal.lab.bench.journal import Counters, Journal, read_journals
from shoal.lab.bench.layer_time import COUNTERS, FIELDS, layer_fields
from shoal.lab.fields import BENCH_FIELDS
from shoal.lab.fleet.summary import EmulatedCalls

# A layer is 1 ms in the engine, 2 to the dispatcher and back, 0.5 queued there, two ticks of 0.25, 3 to
# the devices and back, 0.25 of lag and 13 at the devices. Prompts make the mean call 40 ms at its device.
ENGINE = {"layer_jobs_total": 100, "layer_away_seconds_total": 1.925, "layer_inside_seconds_total": 0.1}
DISPATCHER = {
    "reply_jobs_total": 200,
    "reply_seconds_total": 3.4,
    "reply_queued_seconds_total": 0.1,
    "sum_calls_total": 400,
    "sum_call_seconds_total": 17.4,
    "frames_total": 1000,
    "frame_seconds_total": 0.25,
}
HELD_S = 0.04025
EMULATED = EmulatedCalls({"c0/dispatcher-0": HELD_S, "c1/dispatcher-0": 0.2}, 0.00025)
SPLIT = dict(zip(FIELDS, (20.25, 13, 2, 5, 0.25), strict=True))


def readings(process, a_second, seconds=range(-3, 14), started_s=-5):
    return [
        Counters(at_s, process, {name: value * (at_s - started_s) for name, value in a_second.items()})
        for at_s in seconds
    ]


def holding(call_s):
    return EMULATED._replace(call_s={"c0/dispatcher-0": call_s})


def split(*processes):
    fields = layer_fields([reading for process in processes for reading in process], EMULATED, 10)
    return {field: fields[field] for field in FIELDS}


def test_the_parts_are_found_again():
    engines = readings("c0/engine-0", ENGINE), readings("c1/engine-0", ENGINE)
    assert split(*engines, readings("c0/dispatcher-0", DISPATCHER)) == pytest.approx(SPLIT)
    assert set(FIELDS) <= set(BENCH_FIELDS)


def test_a_busy_standby_that_answers_no_reply_changes_no_part():
    busy = {
        "sum_calls_total": 400,
        "sum_call_seconds_total": 90,
        "frames_total": 3000,
        "frame_seconds_total": 12,
    }
    standby = readings("c1/dispatcher-0", dict.fromkeys(DISPATCHER, 0) | busy)
    parts = split(readings("c0/engine-0", ENGINE), readings("c0/dispatcher-0", DISPATCHER), standby)
    assert parts == pytest.approx(SPLIT)


def test_only_the_timed_part_counts():
    engine = readings("c0/engine-0", ENGINE)
    for reading in engine:
        reading.totals["layer_inside_seconds_total"] += min(reading.at_s + 3, 3) + max(reading.at_s - 10, 0)
    assert split(engine, readings("c0/dispatcher-0", DISPATCHER)) == pytest.approx(SPLIT)


def test_a_restarted_process_takes_nothing_back():
    slow = ENGINE | {"layer_inside_seconds_total": 0.4}
    lives = readings("c0/engine-0", slow, range(4)), readings("c0/engine-0", ENGINE, range(7, 11), 6)
    fields = split(*lives, readings("c0/dispatcher-0", DISPATCHER))
    assert fields["layer_coordinators_ms"] == pytest.approx((4 + 1) / 2 + 1)


@pytest.mark.parametrize("missing", sorted(COUNTERS))
def test_without_a_counter_there_is_no_split(missing):
    present = {name: value for name, value in (ENGINE | DISPATCHER).items() if name != missing}
    assert split(readings("c0/engine-0", present)) == dict.fromkeys(FIELDS)


def test_without_replies_there_is_no_split():
    idle = readings("c0/engine-0", dict.fromkeys(ENGINE, 0))
    assert split(idle, readings("c0/dispatcher-0", DISPATCHER)) == dict.fromkeys(FIELDS)


def test_a_counter_at_zero_is_not_missing(tmp_path):
    text = (
        "# TYPE shoal_reply_queued_seconds_total counter\n"
        'shoal_reply_queued_seconds_total{process="c0/dispatcher-0"} 0.0\n'
        "shoal_cluster_devices 3.0\n"
    )
    note_metrics(text, 2, Journal(tmp_path))
    assert read_journals([tmp_path]) == [Counters(2, "c0/dispatcher-0", {"reply_queued_seconds_total": 0})]


@pytest.mark.parametrize("at_s", [-4, -0.1, 0.1, 5, 9.9, 10.1])
def test_slow_calls_change_no_way_to_the_devices_whenever_they_come(at_s):
    slow_calls, others = 40, 16 * DISPATCHER["sum_calls_total"]
    dispatcher = readings("c0/dispatcher-0", DISPATCHER, range(-1, 12, 2))
    for reading in (each for each in dispatcher if each.at_s > at_s):
        reading.totals["sum_calls_total"] += slow_calls
        reading.totals["sum_call_seconds_total"] += slow_calls * 0.90325
    emulated = holding((others * HELD_S + slow_calls * 0.9) / (others + slow_calls))
    fields = layer_fields(readings("c0/engine-0", ENGINE) + dispatcher, emulated, 10)
    assert fields["layer_parts_ms"]["to_devices"] == pytest.approx(3)
    assert sum(fields[part] for part in FIELDS[1:]) == pytest.approx(fields["layer_ms"])


def test_frames_that_waited_in_the_warm_up_change_no_way_to_the_devices():
    dispatcher = readings("c0/dispatcher-0", DISPATCHER)
    for reading in dispatcher:
        reading.totals["frame_seconds_total"] += 200
    fields = layer_fields(readings("c0/engine-0", ENGINE) + dispatcher, EMULATED, 10, ramp_s=2)
    assert fields["layer_parts_ms"]["to_devices"] == pytest.approx(3)


@pytest.mark.parametrize("call_s", [0.05, 0.02])
def test_a_way_that_no_reply_can_have_taken_is_not_shown_as_measured(call_s):
    both = readings("c0/engine-0", ENGINE) + readings("c0/dispatcher-0", DISPATCHER)
    fields = layer_fields(both, holding(call_s), 10)
    assert fields["layer_parts_ms"]["to_devices"] is None
    assert [field for field in FIELDS if fields[field] is None] == ["layer_devices_ms", "layer_network_ms"]


def test_no_part_is_negative_when_the_dispatchers_timed_slower_replies_than_the_engines():
    slower = DISPATCHER | {"reply_seconds_total": 3 * DISPATCHER["reply_seconds_total"]}
    fields = layer_fields(readings("c0/engine-0", ENGINE) + readings("c0/dispatcher-0", slower), EMULATED, 10)
    assert fields["layer_parts_ms"]["to_dispatchers"] is None
    assert [field for field in FIELDS if fields[field] is None] == ["layer_network_ms"]
