"""The coordinators' faults as the journals have them, and which of them excuse a deadline."""

from typing import NamedTuple

from shoal.lab.bench.journal import AnyEntry, Healed, Restarted, Struck, Unreachable, only
from shoal.lab.load.timing import Absence
from shoal.lab.scenario import CoordinatorEvent, Scenario


class Fault(NamedTuple):
    do: str
    absence: Absence


def seen_faults(scenario: Scenario, entries: list[AnyEntry]) -> list[Fault]:
    """Those that the bench played, and those that only the clients' probes saw."""
    faults = _played(scenario, entries)
    for lost in sorted(only(Unreachable, entries), key=lambda each: each.from_s):
        if lost.until_s >= 0:
            _widen_or_add(faults, Absence(lost.coordinator, lost.from_s, lost.until_s))
    return sorted(faults, key=lambda fault: fault.absence.from_s)


def excuses(scenario: Scenario, entries: list[AnyEntry]) -> list[Absence]:
    """When a front was frozen or killed. Failed probes don't show that: it may have hung by itself."""
    awake = "isolate_coordinator", "slow_coordinator"
    absences = [absence for do, absence in _played(scenario, entries) if do not in awake]
    unreachable = only(Unreachable, entries)
    for restart in only(Restarted, entries):
        # It was killed after the last sign of life from its part, and after the last from its front.
        signs_s = [
            lost.from_s
            for lost in unreachable
            if lost.coordinator == restart.coordinator and lost.from_s <= restart.at_s <= lost.until_s
        ]
        if restart.alive_s is not None:
            signs_s.append(restart.alive_s)
        if signs_s:
            absences.append(Absence(restart.coordinator, max(signs_s), restart.at_s))
    return absences


def _played(scenario: Scenario, entries: list[AnyEntry]) -> list[Fault]:
    healed_s = {(each.event, each.coordinator): each.at_s for each in only(Healed, entries)}
    faults = []
    for struck in only(Struck, entries):
        event = None if struck.event is None else scenario.events[struck.event]
        planned_s = struck.at_s + (event.for_s if isinstance(event, CoordinatorEvent) else 0)
        until_s = healed_s.get((struck.event, struck.coordinator), planned_s)
        faults.append(Fault(struck.do, Absence(struck.coordinator, struck.at_s, until_s)))
    return faults


def _widen_or_add(faults: list[Fault], lost: Absence) -> None:
    for place, (do, (coordinator, from_s, until_s)) in enumerate(faults):
        if coordinator == lost.coordinator and from_s <= lost.until_s and lost.from_s <= until_s:
            faults[place] = Fault(do, Absence(coordinator, from_s, max(until_s, lost.until_s)))
            return
    faults.append(Fault("unreachable", lost))
