"""The start gate's decisions, without any process."""

import itertools

import pytest

from shoal.store.replicas import gate
from shoal.store.replicas.gate import Disk, GateReport, Phase, Step, make_plan, next_step, obstacle

ALL = "abc"
EMPTY, UNREADABLE = Disk(), Disk(unreadable=True)


def log(term, second, version=1):
    return Disk((term, second, 0), version)


def stopped(**disks):
    return {name: GateReport(f"{name}-1", disk=disk) for name, disk in disks.items()}


def running(voters=ALL, plan=None, stop_id="earlier"):
    return GateReport(stop_id, Phase.RUNNING, plan=plan, voters=list(voters))


def steps(reports, members=ALL):
    return [next_step(name, reports, members) for name in sorted(reports)]


def test_a_member_joins_while_the_others_can_commit():
    assert steps({"a": GateReport("1"), "b": running(), "c": running()}) == [Step.JOIN, Step.WAIT, Step.WAIT]


def test_two_members_wait_for_the_third():
    reports = stopped(a=log(1, 5), c=log(1, 7))
    assert steps(reports) == [Step.WAIT, Step.WAIT]
    assert "waiting for b" in obstacle(reports, ALL)


@pytest.mark.parametrize("bad", [EMPTY, UNREADABLE, log(1, 1), log(1, 99)])
def test_whichever_disk_is_bad_the_complete_log_leads(bad):
    for disks in itertools.permutations([bad, log(2, 5), log(2, 9)]):
        reports = stopped(**dict(zip(ALL, disks, strict=True)))
        assert steps(reports) == [Step.PROPOSE if disk == log(2, 9) else Step.WAIT for disk in disks]
        assert [reports[name].disk for name in make_plan(reports, ALL).voters] == [log(2, 9), log(2, 5)]


def test_equal_logs_all_start_under_a_config_newer_than_any():
    plan = make_plan(stopped(a=log(2, 5), b=log(2, 5), c=log(2, 5, version=40)), ALL)
    assert (plan.voters, plan.config_version) == (["a", "b", "c"], 41)


def test_a_running_member_stops_only_when_all_can_report():
    assert next_step("b", {"a": GateReport("1"), "b": running()}, ALL) is Step.WAIT
    assert steps({"a": GateReport("1"), "b": running(), "c": GateReport("2")})[1] is Step.STOP


def test_no_plan_is_made_while_a_member_runs():
    assert make_plan(stopped(a=log(1, 5), c=log(1, 7)) | {"b": running()}, ALL) is None


def test_a_member_without_a_vote_cannot_let_another_in():
    reports = {"a": GateReport("1"), "b": running("ab"), "c": running("ab")}
    assert steps(reports) == [Step.INSPECT, Step.STOP, Step.STOP]


def test_a_plan_is_announced_then_led_then_followed():
    reports = stopped(a=log(1, 1), b=log(2, 9), c=log(2, 5))
    reports["b"].plan, reports["b"].phase = make_plan(reports, ALL), Phase.PROPOSING
    assert steps(reports) == [Step.WAIT, Step.LEAD, Step.WAIT]
    reports["b"].phase, reports["b"].voters = Phase.RUNNING, ["b", "c"]
    assert steps(reports) == [Step.WAIT, Step.WAIT, Step.FOLLOW]
    reports["c"].phase = Phase.RUNNING
    assert steps(reports) == [Step.JOIN, Step.WAIT, Step.WAIT]


def test_a_plan_falls_when_a_member_restarts_under_it():
    reports = stopped(a=log(1, 1), b=log(2, 9), c=log(2, 5))
    reports["b"] = running("bc", make_plan(reports, ALL), "b-1")
    reports["c"] = GateReport("c-2", disk=log(1, 0))
    assert steps(reports) == [Step.WAIT, Step.STOP, Step.WAIT]


def test_two_proposers_both_withdraw():
    reports = stopped(a=log(1, 1), b=log(2, 9), c=log(2, 5))
    plan = make_plan(reports, ALL)
    for name in "bc":
        reports[name].plan, reports[name].phase = plan, Phase.PROPOSING
    assert steps(reports) == [Step.WAIT, Step.STOP, Step.STOP]


def test_a_new_store_needs_the_request_and_every_member_empty():
    reports = stopped(a=EMPTY, b=EMPTY, c=EMPTY)
    assert "--bootstrap" in obstacle(reports, ALL)
    reports["c"].founding = True
    assert make_plan(reports, ALL).voters == ["a", "b", "c"]
    assert make_plan({"c": reports["c"]}, ALL) is None
    assert make_plan(reports | stopped(a=UNREADABLE), ALL) is None


def test_a_bootstrap_excuses_empty_disks_only_beside_the_founding_that_it_interrupted():
    reports = stopped(a=EMPTY, b=log(1, 1), c=EMPTY)
    reports["a"].founding = True
    assert "force-start" in obstacle(reports, ALL)
    reports["b"].founding = True
    assert make_plan(reports, ALL).voters[0] == "b"


def test_an_embedded_store_moves_in_only_if_it_has_no_rival():
    reports = stopped(a=EMPTY, b=EMPTY, c=EMPTY)
    reports["a"].moving_in = reports["b"].founding = True
    assert obstacle(reports, ALL) is None
    reports["b"].moving_in = True
    assert "a and b each have a `store.sqlite`" in obstacle(reports, ALL)

    reports = stopped(a=log(1, 1), b=log(1, 1), c=log(1, 1))
    reports["a"].moving_in = True
    assert obstacle(reports, ALL) is None
    reports["c"].opened = reports["c"].forced = True
    assert "folder of c holds a store too" in obstacle(reports, ALL)


@pytest.mark.parametrize("stores", ["122", "211", "123"])
def test_logs_of_different_stores_are_never_compared_and_none_gives_way(stores):
    reports = stopped(a=log(9, 9), b=log(1, 1), c=log(1, 1))
    for name, store in zip(ALL, stores, strict=True):
        reports[name].config = gate.Config(store, 1, [])
    assert "different stores" in obstacle(reports, ALL)
    for name in "bc":
        reports[name].phase, reports[name].voters = Phase.RUNNING, list(ALL)
    assert steps(reports) == [Step.WAIT] * 3
    reports["a"] = GateReport("not inspected", store=stores[0])
    assert next_step("a", reports, ALL) is Step.INSPECT


def test_a_member_that_is_empty_or_has_moved_is_a_successor_and_one_that_was_dropped_is_not():
    reports = stopped(a=log(1, 1), b=log(1, 1), c=EMPTY)
    reports["a"].config = reports["b"].config = gate.Config("1", 2, ["a:1", "b:1", "c:1"])
    hosts = {"a": "a:1", "b": "b:2", "c": "c:2"}
    assert gate.successors(reports, hosts) == ["b", "c"]
    reports["c"].config = gate.Config("1", 1, ["a:1", "b:1", "c:2"])
    assert gate.successors(reports, hosts) == ["b"]


def test_a_silent_host_counts_as_taken_out_only_of_settings_that_once_had_it():
    reports = stopped(a=log(1, 1), b=log(1, 1), c=log(1, 1))
    reports["a"].config = gate.Config("1", 2, ["a:1", "b:1", "d:1"], replaced=True)
    reports["a"].known, reports["b"].known = ["a:1", "b:1", "d:1"], ["a:1", "b:1"]
    assert [gate.were_taken_out(["d:1"], name, reports) for name in ALL] == [True, False, False]
    reports["a"].config = gate.Config("1", 2, ["a:1", "b:1", "d:1"])
    assert gate.were_taken_out(["d:1"], "c", reports)  # It comes from 0.2.0, and nobody was ever replaced.


def test_the_operator_is_told_how_a_member_that_was_replaced_may_come_back():
    reports = stopped(a=log(1, 1), b=log(1, 1), c=log(1, 1))
    for name, report in reports.items():
        report.config, report.last_host = gate.Config("1", 2, ["a:1", "b:1", "d:1"]), f"{name}:1"
    assert "to take c back instead, empty its" in obstacle(reports, [*ALL, "d:1"])
    reports["a"].known, reports["b"].known = ["a:1", "b:1", "d:1"], ["a:1", "b:1"]
    advice = obstacle(reports, [*ALL, "d:1"])  # An empty c would not count for b, whose settings never had d.
    assert "back instead" not in advice and "start an empty member at d:1" in advice


def test_two_bad_disks_or_a_lost_member_need_force():
    for reports in stopped(a=EMPTY, b=log(1, 1), c=UNREADABLE), stopped(a=EMPTY, b=log(1, 1)):
        assert "force-start" in obstacle(reports, ALL)
        reports["a"].forced = True
        assert make_plan(reports, ALL).voters == ["b", "a"]


def test_two_members_survive_one_bad_disk():
    assert make_plan(stopped(a=EMPTY, b=log(1, 1)), "ab").voters == ["b", "a"]


def test_a_new_store_stays_shut_while_any_member_would_excuse_empty_disks():
    reports = {name: gate.GateReport(name) for name in "abc"}
    assert gate.may_open(reports, "abc")
    reports["a"].founding = True
    assert not gate.may_open(reports, "abc")


@pytest.mark.parametrize(("members", "returned"), [("ab", "b"), ("abc", "bc"), ("abc", "")])
def test_the_survivor_of_a_forced_start_stops_for_the_next_start(members, returned):
    reports = stopped(**{name: log(2, 5) for name in returned})
    reports["a"] = running("a", gate.Plan({"a": "earlier"}, ["a"], 2))
    assert next_step("a", reports, members) is Step.WAIT
    reports["a"].voters, reports["a"].forced = list(members), not returned
    assert next_step("a", reports, members) is Step.STOP
