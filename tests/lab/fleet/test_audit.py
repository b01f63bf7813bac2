"""The audit must notice: each test feeds it a history, or doctored records, in which a promise is broken."""

import math
from typing import Any

import msgspec
import pytest

from shoal.errors import BadInput
from shoal.lab.bench import observer
from shoal.lab.bench.verdict import judge
from shoal.lab.fields import PROMISE_FIELDS
from shoal.lab.fleet.records import DownloadRecord, Earnings, Second, ShardRecord, Verdicts
from shoal.lab.fleet.summary import Serving, summarize
from shoal.lab.fleet.tally import Tally
from shoal.lab.fleet.tap import Dues, Tap
from shoal.lab.scenario import Expect
from shoal.model.experts.work import BOTH, HEADER, PROOFS, SUMS
from shoal.wire import frames
from shoal.wire.messages import Fates, Leases, Refusal, Renewal, ToDevice, Welcome
from tests.lab.fleet.scenarios import group, make_scenario

PIECES = 3
HASH = "0" * 64


class History:
    """One connection, on which leases 1 and 2 were granted at time 0, for 10 s."""

    def __init__(self) -> None:
        self.tally, self.book = Tally(), Dues("phones")
        self.tap = Tap(self.book, self.tally, "ws://1")
        self.tap.on_control(Welcome(2, 10), 0)
        self.tap.on_control(Leases([(1, HASH), (2, HASH)]), 0)

    def answer(
        self, call_id: int, now: float = 0, wants: int = BOTH, flags: int = 0, lag_s: float = 0
    ) -> None:
        """A call that came at time 0."""
        ticket, work = bytes([call_id]) * frames.TICKET_BYTES, HEADER.pack(1, PIECES, 0, wants)
        frame = frames.pack_call(call_id, flags, ticket, frames.pack_lease_ids([1, 2]), work)
        call = self.tap.answered[call_id] = self.tap.on_call(frame, 0)
        call.due = now - lag_s
        self.tap.on_result_sent(call, now)


@pytest.mark.parametrize(
    ("heard", "answered_at", "stale"),
    [
        ([], 9.9, False),
        ([], 11, True),
        ([(9, Renewal())], 18, False),
        ([(9, Renewal())], 20, True),
        ([(11, Renewal())], 12, True),
        ([(11, Leases([(1, HASH), (2, HASH)]))], 12, True),
        ([(1, Leases([(1, HASH), (2, HASH), (3, HASH)]))], 2, False),
        ([(1, Leases([(1, HASH)]))], 2, True),
        ([(1, Leases([])), (2, Leases([(1, HASH), (2, HASH)]))], 3, True),
    ],
)
def test_a_used_result_is_held_against_the_lease(
    heard: list[tuple[float, ToDevice]], answered_at: float, stale: bool
) -> None:
    history = History()
    for now, message in heard:
        history.tap.on_control(message, now)
    history.answer(1, answered_at)
    history.tap.on_control(Renewal(Fates(used=[1])), answered_at + 100)
    assert history.tally.verdicts.stale_used == stale


def test_a_split_proof_and_a_hedge_s_loser_are_not_used_pieces() -> None:
    history = History()
    history.answer(1, wants=SUMS)
    history.answer(2, wants=PROOFS)
    history.answer(3, flags=frames.HEDGE)
    history.tap.on_control(Fates(used=[1, 2, 1], late=[3]), 1)
    assert history.tally.second == Second(3, 3 * PIECES, PIECES, PIECES, {"phones": 3 * PIECES}, sum_calls=2)
    assert history.book.account == Earnings(sent=3 * PIECES, acknowledged=3 * PIECES)


def test_calls_for_sums_are_timed_up_to_a_second_each() -> None:
    history = History()
    history.answer(1, 0.25, SUMS, lag_s=0.125)
    history.answer(2, 5, BOTH)
    history.answer(3, 0.5, PROOFS, lag_s=0.25)
    record = {"seconds": [history.tally.second] * 10, "answered": history.tally.answered}
    assert report(None, None, record)["sum_calls"] == ({"c0/dispatcher-0": 0.625}, 0.0625)
    history.tally.stop_timing()
    history.answer(4, 0.25, SUMS, lag_s=0.25)
    assert report(None, None, record)["sum_calls"] == ({"c0/dispatcher-0": 0.5}, 0.0625)


def test_a_right_result_that_was_refused_is_still_owed() -> None:
    history = History()
    history.answer(1)
    history.tap.on_control(Fates(wrong=[1]), 1)
    assert history.book.account == Earnings(sent=PIECES, acknowledged=0)


def test_only_a_cheat_is_excused_from_settling() -> None:
    history = History()
    history.tap.on_control(Refusal("barred", retry_after_s=60), 0)
    assert not history.book.is_barred(1)
    history.book.has_cheated = True
    assert history.book.is_barred(1)
    assert not history.book.is_barred(61)


def report(
    balances: dict[str, int] | None = None, versions: list[Serving] | None = None, *changes: dict[str, Any]
) -> dict[str, Any]:
    """Of two shards with a device each, that are faultless but for `changes`."""
    records = [
        ShardRecord(
            [Second()] * 10, {device: Earnings(10, 10)}, Verdicts(), [], {"x": [(-1, math.inf)]}, {}, 0
        )
        for device in "ab"
    ]
    for shard, change in enumerate(changes):
        records[shard] = msgspec.structs.replace(records[shard], **change)
    return summarize(
        make_scenario(group(count=2)),
        records,
        balances or {"a": 10, "b": 10},
        versions or [Serving(-5, frozenset("x"))],
        {"ws://1": "c0/dispatcher-0", "ws://2": "c0/dispatcher-1", "ws://3": "c1/dispatcher-0"},
    )


@pytest.mark.parametrize(
    ("account", "balances", "lost", "doubled"),
    [
        (Earnings(10, 10), {"a": 10, "b": 10}, 0, 0),
        (Earnings(10, 10), {"a": 9, "b": 11}, 1, 1),
        (Earnings(10, 10), {"b": 10, "stranger": 10}, 10, 10),
        (Earnings(10, 6), {"a": 8, "b": 10}, 2, 0),
        (Earnings(10, 6, barred=True), {"a": 8, "b": 10}, 0, 0),
        (Earnings(10, 6, barred=True), {"a": 5, "b": 10}, 1, 0),
        (Earnings(10, 6, barred=True), {"a": 11, "b": 10}, 0, 1),
    ],
)
def test_the_ledger_is_held_against_each_device(
    account: Earnings, balances: dict[str, int], lost: int, doubled: int
) -> None:
    fields = report(balances, None, {"accounts": {"a": account}})
    assert (fields["credits_lost"], fields["credits_doubled"]) == (lost, doubled)


async def test_credit_is_unchecked_and_not_lost_if_the_ledger_breaks_off(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    async def fetch(url: str, timeout_s: float, after: str) -> dict[str, object] | None:
        return None if after else {"credits": {"a": 10}, "next": "a"}

    monkeypatch.setattr(observer, "fetch", fetch)
    monkeypatch.setattr(observer, "LEDGER_TIMEOUT_S", 0.01)
    records = [ShardRecord([Second()] * 10, dict.fromkeys("ab", Earnings(10, 10)), Verdicts(), [], {}, {}, 0)]
    balances, versions = await observer.read_ledger(["front"]), [Serving(-5, frozenset("x"))]
    fields = dict.fromkeys(PROMISE_FIELDS, 0)
    fields |= summarize(make_scenario(group(count=2)), records, balances, versions, {})
    status, lines = judge(fields, Expect())
    assert status == 2 and lines[0].startswith("promise unchecked: credits_lost")
    assert judge(fields | {"wrong_answers": 1}, Expect())[0] == 3


def test_verdicts_of_all_shards_count() -> None:
    fields = report(None, None, {"verdicts": Verdicts(1, 2, 3, 4)}, {"verdicts": Verdicts(10, 20, 30, 40)})
    names = ("stale_results_used", "stale_results_refused", "corrupt_results_used", "corrupt_results_refused")
    assert [fields[name] for name in names] == [11, 22, 33, 44]


def test_a_missing_device_is_refused() -> None:
    with pytest.raises(BadInput, match="1 devices, not 2"):
        report(None, None, {"accounts": {}})


def test_a_slice_is_uncovered_while_no_shard_holds_it_and_its_version_serves() -> None:
    fields = report(
        None,
        [Serving(-5, frozenset("x")), Serving(6, frozenset("y"))],
        {"held": {"x": [(-1, 2), (4, 5)], "y": [(6.5, 30)]}},
        {"held": {"x": [(1, 3), (8, 9)]}},
    )
    assert (fields["uncovered_slice_s"], fields["covered_at_s"]) == (1 + 1 + 0.5, 6.5)
    assert fields["series"]["uncovered_slices"] == [0, 0, 0, 1, 0, 1, 1, 0, 0, 0]
    assert (report()["uncovered_slice_s"], report()["covered_at_s"]) == (0, 0)


def test_downloads_count_once_and_peak_over_all_shards() -> None:
    first = [
        DownloadRecord(-1, 2, False, False),
        DownloadRecord(1, 3, False, True),
        DownloadRecord(11, 12, False, False),
    ]
    second = [DownloadRecord(1.5, 4, False, False), DownloadRecord(5, math.inf, True, False)]
    fields = report(None, None, {"downloads": first}, {"downloads": second})
    assert (fields["downloads"], fields["peak_downloads"], fields["cached_downloads"]) == (2, 3, 1)


def test_intake_is_by_coordinator_and_lateness_over_all_timers() -> None:
    seconds = [Second(intake_bytes={"ws://1": 1e8, "ws://2": 1.5e8, "ws://3": 2e8})] * 10
    fields = report(None, None, {"seconds": seconds, "lateness": {0: 98}}, {"lateness": {29: 1, 500: 1}})
    assert (fields["coordinator_gbit"], fields["emulator_late_p99_ms"]) == pytest.approx((2, 3))
