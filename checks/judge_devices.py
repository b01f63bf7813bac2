"""Holds what devices saw against the promises about leases, lies and credit."""

import bisect
import itertools
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from checks import records
from checks.findings import Findings
from checks.records import Called, DeviceEvent, Interval, Reading, Record
from checks.work import SUMS

CREDITED = ("used", "late", "stale", "claims_credited")
PROBES = ("probes", "claims_probes")
LIES = {"flipped": "lies: refused", "other_version": "lies: other version"}
BARRED_MS = 50_000
ROUNDING_MS = 20
FIRST_PROBES, IDLE_MS = 3, 400


@dataclass
class Account:
    """One device's pieces, over all its lives. Each maps to the time at which it first became so."""

    issued: list[list[Called]] = field(default_factory=list)  # For each connection and run, in order.
    worked: dict[Interval, int] = field(default_factory=dict)
    acknowledged: dict[Interval, int] = field(default_factory=dict)
    probes: dict[Interval, int] = field(default_factory=dict)  # Acknowledged, and earning nothing.
    probes_due: int = 0  # The most that the docs let a dispatcher send it.
    replayed: bool = False
    killed: bool = False


@dataclass
class Sent:
    interval: Interval
    trick: str
    fence: str = ""  # The check that forbids its use, if any does.


class Conversation:
    """Follows one connection, and works out what its dispatcher must have known.

    Frames keep their order. A term restarts when a heartbeat is read, which is before its renewal arrives
    here. So if a whole term passes between that arrival and the next heartbeat, the leases are surely over.
    """

    def __init__(self, name: str, account: Account, out: Findings) -> None:
        self._name, self._account, self._out = name, account, out
        self._term_ms = self._surely_over_at = math.inf
        self._unanswered_beats = 0
        self._listed: set[int] = set()
        self._expired: set[int] = set()
        self._withdrawn: set[int] = set()
        self._barred_until = self._called_at = 0
        self._calls: dict[int, Called] = {}
        self._by_run: dict[str, list[Called]] = {}
        self._results: dict[int, Sent] = {}
        self._claims: dict[int, Sent] = {}
        self.owed: set[Interval] = set()

    def follow(self, event: DeviceEvent) -> None:
        if event.at > self._surely_over_at and not self._unanswered_beats:
            self._expired |= self._listed
            self._surely_over_at = math.inf
        match event:
            case records.Welcomed():
                self._term_ms = event.lease_s * 1000 + ROUNDING_MS
                self._surely_over_at = event.at + self._term_ms
                self._account.probes_due += FIRST_PROBES
                self._called_at = event.at
            case records.Beat():
                self._unanswered_beats += 1
            case records.Renewed():
                self._unanswered_beats -= 1
                self._surely_over_at = event.at + self._term_ms
            case records.Leased():
                self._on_leases(event)
            case records.Called():
                self._calls[event.call] = event
                if (run := event.interval[0]) not in self._by_run:
                    self._account.issued.append(self._by_run.setdefault(run, []))
                self._by_run[run].append(event)
                self._account.probes_due += (event.at - self._called_at) // IDLE_MS
                self._called_at = event.at
            case records.Answered() if event.trick != "repeated":
                self._on_answer(event)
            case records.Claimed():
                self._claims[event.claim] = Sent(event.interval, event.trick)
                if event.trick in ("", "declined"):
                    self._note_work(event.interval, event.at)
            case records.Told():
                self._on_fates(event)

    def awaiting(self, fate: str) -> dict[int, Sent]:
        return self._claims if fate.startswith("claims") else self._results

    def _on_leases(self, event: records.Leased) -> None:
        leases = set(event.leases)
        self._out.expect("fenced: for good", not leases & self._withdrawn, self._name, event)
        if event.at < self._barred_until:
            self._out.expect("lies: barred", not leases, self._name, event)
        self._account.probes_due += len(leases - self._listed)
        self._withdrawn |= self._listed - leases
        self._listed = leases

    def _on_answer(self, event: records.Answered) -> None:
        call = self._calls[event.call]
        sent = self._results[event.call] = Sent(call.interval, event.trick)
        if not self._expired.isdisjoint(call.leases):
            sent.fence = "fenced: expired"
        elif not self._withdrawn.isdisjoint(call.leases):
            sent.fence = "fenced: revoked"
        if not event.trick:
            self._note_work(call.interval, event.at)

    def _note_work(self, interval: Interval, at: int) -> None:
        self._account.worked.setdefault(interval, at)
        self.owed.add(interval)

    def _on_fates(self, event: records.Told) -> None:
        for number in event.ids:
            sent = self.awaiting(event.fate).pop(number, None)
            evidence = self._name, event.at, event.fate, number, sent
            self._out.expect("credit: one fate", sent, *evidence)
            if sent:
                self._on_fate(sent, event, evidence)
        if event.fate == "wrong":
            self._expect_bar(event)

    def _expect_bar(self, event: records.Told) -> None:
        self._out.expect("lies: barred", not self._listed, self._name, event)
        self._barred_until = self._barred_until or event.at + BARRED_MS

    def _on_fate(self, sent: Sent, event: records.Told, evidence: tuple[object, ...]) -> None:
        credited, account, expect = event.fate in CREDITED, self._account, self._out.expect
        accepted = credited or event.fate in PROBES
        if sent.fence:
            expect(sent.fence, event.fate != "used", *evidence)
        if sent.trick in LIES:
            expect(LIES[sent.trick], not accepted, *evidence)
        elif sent.trick in ("forged", "stolen"):
            expect("credit: false claims", not accepted, *evidence)
            if event.fate == "claims_refused":
                self._expect_bar(event)
        else:
            check = "credit: declined" if sent.trick == "declined" else "honest: never refused"
            expect(check, event.fate not in ("wrong", "claims_refused"), *evidence)
            if credited:
                account.acknowledged.setdefault(sent.interval, event.at)
                account.replayed |= sent.trick == "repeated"
            elif accepted:
                account.probes.setdefault(sent.interval, event.at)


class RunningTotal:
    def __init__(self, times: dict[Interval, int]) -> None:
        ordered = sorted((at, interval[2]) for interval, at in times.items())
        self._times = [at for at, _ in ordered]
        self._totals = [0, *itertools.accumulate(pieces for _, pieces in ordered)]

    def before(self, at: float) -> int:
        return self._totals[bisect.bisect_left(self._times, at)]


def judge_devices(record: Record, skew_ms: int, out: Findings) -> None:
    accounts: dict[str, Account] = defaultdict(Account)
    for life, orphans in zip(record.lives, orphaned(record), strict=True):
        assert isinstance(life[0], records.Started)
        _judge_life(life, f"{life[0].role} {life[0].device}", orphans, accounts[life[0].device], out)
    for device, account in accounts.items():
        _judge_numbers(device, account, out)
        if account.probes:
            few = len(account.probes) <= account.probes_due
            out.expect("credit: probes", few, device, len(account.probes), "of at most", account.probes_due)
        for act in (each for each in record.acts if each.goes_back):
            _forget(account, act)
        _judge_readings(device, account, record.readings, skew_ms, out)
    for url in {each.url for each in record.readings} | {each.url for each in record.attempts}:
        if not any(each.final and each.url == url for each in record.readings):
            out.expect("credit: final", False, url, "gave no last reading")


def _forget(account: Account, act: records.Act) -> None:
    """The credit that a store may have lost by going back to its backup."""
    account.acknowledged = {
        interval: at
        for interval, at in account.acknowledged.items()
        if at < act.backup_began or account.worked.get(interval, at) > act.at
    }


def _judge_numbers(device: str, account: Account, out: Findings) -> None:
    """A run's numbers never go back, and only a probe's are given again."""
    least: dict[str, int] = defaultdict(int)
    seen: set[Interval] = set()
    for calls in account.issued:
        for call, following in itertools.zip_longest(calls, calls[1:]):
            run, first, pieces, _ = call.interval
            is_new = first >= least[run] and call.interval not in seen
            out.expect("credit: distinct pieces", is_new, device, call.interval, "from", least[run])
            least[run] = first if _may_be_probe(call, following, account) else first + pieces
            seen.add(call.interval)


def _may_be_probe(call: Called, following: Called | None, account: Account) -> bool:
    """`following` is the next call of that run on the same connection, where none can be lost in between."""
    if call.interval in account.acknowledged or (following and following.interval[1] != call.interval[1]):
        return False
    return not call.hedge and call.wants != SUMS and call.rows == call.interval[2]


def orphaned(record: Record) -> Iterator[set[Interval]]:
    """For each life, the calls that had no fate when their dispatcher died.

    Their connection ended from the far side, and no connection dialled since has had a call of their run.
    """
    last_dialled: dict[str, int] = defaultdict(int)
    for life in record.lives:
        dialled = {each.line: each.at for each in life if isinstance(each, records.Dialled)}
        for run, line in {(each.interval[0], each.line) for each in life if isinstance(each, Called)}:
            last_dialled[run] = max(last_dialled[run], dialled[line])
    for life in record.lives:
        untold: dict[int, dict[int, Interval]] = defaultdict(dict)
        orphans: set[Interval] = set()
        for event in life:
            match event:
                case Called():
                    untold[event.line][event.call] = event.interval
                case records.Told() if not event.fate.startswith("claims"):
                    for call in event.ids:
                        untold[event.line].pop(call, None)
                case records.Closed(hung_up=False):
                    orphans |= {
                        each for each in untold[event.line].values() if last_dialled[each[0]] <= event.at
                    }
        yield orphans


def _judge_life(
    life: list[DeviceEvent], name: str, orphans: set[Interval], account: Account, out: Findings
) -> None:
    lines: dict[int, Conversation] = {}
    for event in life:
        if event.line not in lines:
            lines[event.line] = Conversation(f"{name} line {event.line}", account, out)
        lines[event.line].follow(event)
    how = next((each.how for each in reversed(life) if isinstance(each, records.Ended)), "crashed")
    out.expect("workers survive", how in ("settled", "killed"), name, life[-1])
    account.killed |= how != "settled"
    if how == "killed":
        return
    claimed = {each.interval for each in life if isinstance(each, records.Claimed) and not each.trick}
    settled = account.acknowledged.keys() | account.probes
    for interval in set().union(*(line.owed for line in lines.values())):
        check = "credit: claimed" if interval in claimed else "credit: all work"
        out.expect(check, interval in settled, name, interval, account.worked[interval])
    for interval in orphans & claimed:
        out.expect("credit: dispatcher died", interval in settled, name, interval)


def _judge_readings(
    device: str, account: Account, readings: list[Reading], skew_ms: int, out: Findings
) -> None:
    earning = {interval: at for interval, at in account.worked.items() if interval not in account.probes}
    acknowledged, worked = RunningTotal(account.acknowledged), RunningTotal(earning)
    for reading in readings:
        shown = reading.credits.get(device, 0)
        least, most = acknowledged.before(reading.began - skew_ms), worked.before(reading.ended + skew_ms + 1)
        evidence = device, reading.url, reading.began, f"shows {shown}, acknowledged {least}, worked {most}"
        if least:
            out.expect("credit: durable", shown >= least, *evidence)
        if shown:
            out.expect("credit: at most once", shown <= most, *evidence)
        if reading.final and account.replayed:
            out.expect("credit: replays", shown <= most, *evidence)
        if reading.final and not account.killed:
            out.expect("credit: final", shown == acknowledged.before(math.inf), *evidence)
