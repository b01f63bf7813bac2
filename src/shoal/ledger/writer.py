"""A dispatcher's side of the ledger: it numbers pieces, records credit and makes it durable."""

import asyncio
import secrets
import time
from collections.abc import Callable, Collection, Iterable

from shoal.ledger import intervals, records
from shoal.ledger.asked import read_asked
from shoal.ledger.dating import date_run
from shoal.ledger.records import CreditBatch, Label, LedgerClock, Pieces, decode, encode
from shoal.store.base import Record, Store, StoreAway

# A run's record grows with its holes. Were every other call one, it would still stay under 8 MB.
MAX_RUN_CALLS = 1_500_000
NOTICE = 0.97  # So far through a run, the next one is named.
MAX_BATCH_BYTES = 512 << 10
MAX_WAITING_LABELS = 100_000
MAX_IDLE_LABELS = 10_000  # In one batch, which must fit a record of the store.
CLOCK_FRESH_S = 300.0
MAX_OVERTAKES = 5
LATE_NS = 3 * 10**9


def _has_waited(label: Label) -> bool:
    return time.time_ns() - label.said_ns > LATE_NS


class CreditWriter:
    """Commit about once a second, also when idle, and best once before the first `issue`.

    A commit replaces this writer's open batch with a larger one, and then that batch's twin. A folder seals
    the batch by changing its edition, so a write that succeeds is one that folding will count.
    """

    def __init__(self, store: Store, monotonic: Callable[[], float] = time.monotonic) -> None:
        self._store, self._monotonic = store, monotonic
        self.connected: Collection[str] = ()  # The devices whose labels must go on waiting.
        self._committing = asyncio.Lock()
        self._batch = CreditBatch()
        self._changed = False
        self._waiting_labels: dict[str, Label] = {}
        self._key: str | None = None  # Of the open batch, while its edition is known.
        self._durable: Record | None = None  # The part of `_batch` that is known to be stored.
        self._twin_edition = 0
        self._undated: set[bytes] = set()
        self._dates: dict[bytes, int] = {}  # Of the runs that were undated.
        self._clock: LedgerClock | None = None
        self._clock_read_at = 0.0
        self._coming: tuple[bytes, float] | None = None  # The next run, and when it was named.
        self._begin_run()

    @property
    def runs(self) -> tuple[bytes, ...]:
        """The present one, and the next if it will soon begin."""
        return (self._run, self._coming[0]) if self._coming else (self._run,)

    def issue(self, device: str, pieces: int) -> tuple[bytes, int]:
        """Number a call's pieces. Returns the run, and the first piece's number."""
        first = self._issued.get(device, 0)
        self._issued[device] = first + pieces
        self._calls += 1
        return self._run, first

    def credit(self, device: str, run: bytes, first: int, pieces: int) -> None:
        """Record a checked result or claim, of any run. Doing so twice changes nothing."""
        self._changed = True
        try:
            edges = self._batch.runs[run][device]
        except KeyError:
            self._batch.runs.setdefault(run, {})[device] = [first, first + pieces]
            if not records.is_unpaid(run):
                self._attach_label(device)
            self.date(run)
            return
        if edges[-1] == first:
            edges[-1] += pieces
        else:
            intervals.add(edges, first, first + pieces)

    def date(self, run: bytes) -> None:
        """The next commit will know this run's age."""
        if records.stamp_of(run) == records.UNDATED and run not in self._dates:
            self._undated.add(run)

    def refuse(self, device: str, pieces: int) -> None:
        """Count wrong pieces. They are numbered too, so that a repeated write does not double them."""
        first = self._refused.get(device, 0)
        self._refused[device] = first + pieces
        self.credit(device, self._run + records.REFUSALS, first, pieces)

    def describe(self, device: str, name: str | None, owner: str | None) -> None:
        """The label is stored at once, and folding drops it if the device has never worked.

        So it is stored again with the device's next work.
        """
        if len(self._waiting_labels) >= MAX_WAITING_LABELS + len(self.connected):
            waiting = self._waiting_labels
            self._waiting_labels = {each: waiting[each] for each in self.connected if each in waiting}
        said_ns = time.time_ns()
        # Not laid over an earlier visit's: the device may have said other things elsewhere since.
        self._waiting_labels[device] = Label(name, owner, said_ns)
        if device in self._batch.runs.get(self._run, ()):
            self._attach_label(device)
            self._changed = True
        elif (name, owner) != (None, None) and len(self._batch.labels) < MAX_IDLE_LABELS:
            # It differs from the waiting one, or that would pass for stored.
            records.relabel(self._batch.labels, device, Label(name, owner, said_ns - 1))
            self._changed = True

    def unstored(self) -> CreditBatch:
        """What is not known to be durable."""
        batch = self._batch.copy()
        batch.forget(decode(self._durable, CreditBatch))
        return batch

    def adopt(self, batch: CreditBatch) -> None:
        """Record what an earlier writer left unstored."""
        for label in batch.labels.values():
            label.is_late = True
        self._batch.absorb(batch)
        self._changed = True
        for run in batch.runs:
            self.date(run)

    async def read_asked(self, unpaid_runs: Iterable[bytes]) -> dict[bytes, Pieces]:
        """Of any writer's runs, as far as that has been committed."""
        return await read_asked(self._store, unpaid_runs)

    async def commit(self) -> Callable[[bytes], bool]:
        """Make all that was recorded durable. The result tells if a run's credit may be acknowledged.

        On StoreAway nothing is lost: the next commit writes it again.
        """
        async with self._committing:
            now = self._monotonic()
            if self._coming and now - self._coming[1] > records.RUN_S / 2:
                self._coming = None
            if (share := max(self._calls / MAX_RUN_CALLS, (now - self._run_began_at) / records.RUN_S)) > 1:
                self._begin_run()
            elif share > NOTICE and not self._coming:
                self._coming = self._name_run()
            if self._changed:
                self._changed = False
                try:
                    await self._write()
                except BaseException:
                    self._changed = True
                    raise
            for run in sorted(self._undated):
                self._dates[run] = await date_run(self._store, run)
                self._undated.remove(run)
            clock = self._clock
            if clock is None or self._monotonic() - self._clock_read_at > CLOCK_FRESH_S:
                clock = await self._read_clock()
        return lambda run: self._dates.get(run, records.stamp_of(run)) >= clock.horizon_s

    async def _write(self) -> None:
        # After a write of unknown outcome the key is given up. If it lands late, it only repeats.
        key, self._key = self._key, None
        if self._batch.day != (today := records.day_of(time.time())):
            self._batch.day, key = today, None
        if key and self._durable and len(value := encode(self._batch)) <= MAX_BATCH_BYTES:
            edition = self._durable.edition
            if await self._store.cas(key, edition, value):
                # If this finds another edition, a folder has sealed the batch and copied it.
                self._twin_edition += await self._store.cas(records.twin_of(key), self._twin_edition, value)
                self._key, self._durable = key, Record(value, edition + 1)
                return
        while True:
            self._batch.forget(decode(self._durable, CreditBatch))
            self._durable = None
            for label in self._batch.labels.values():
                label.is_late |= _has_waited(label)
            if len(value := encode(self._batch)) <= MAX_BATCH_BYTES or not self._batch.runs:
                self._key, self._durable = await self._open_batch(value)
                return
            _, self._durable = await self._open_batch(encode(self._batch.first_part(MAX_BATCH_BYTES)))

    async def _open_batch(self, value: bytes) -> tuple[str, Record]:
        """A folder begins a round before it scans, so a batch made within one round cannot be missed."""
        clock = await self._read_clock()
        for _ in range(MAX_OVERTAKES):
            key = records.batch_prefix(clock.round) + secrets.token_hex(12)
            record = await self._store.put_if_absent(key, value)
            before, clock = clock, await self._read_clock()
            if clock.round == before.round:
                self._twin_edition = (await self._store.put_if_absent(records.twin_of(key), value)).edition
                return key, record
        raise StoreAway("folding overtook every attempt to commit credit")

    async def _read_clock(self) -> LedgerClock:
        self._clock = decode(await self._store.get(records.CLOCK), LedgerClock)
        self._clock_read_at = self._monotonic()
        stamp_s = records.stamp_of(self._run)
        if stamp_s == records.UNDATED or stamp_s < self._clock.now_s - records.RUN_S:
            self._coming = None
            self._begin_run()
        return self._clock

    def _name_run(self) -> tuple[bytes, float]:
        now = self._monotonic()
        since_s = int(now - self._clock_read_at)
        return records.new_run(self._clock.now_s + since_s if self._clock else records.UNDATED), now

    def _begin_run(self) -> None:
        (self._run, self._run_began_at), self._coming = self._coming or self._name_run(), None
        self._issued: dict[str, int] = {}
        self._refused: dict[str, int] = {}
        self._calls = 0

    def _attach_label(self, device: str) -> None:
        if (label := self._waiting_labels.pop(device, None)) and (label.name, label.owner) != (None, None):
            batched = self._batch.labels.get(device)
            label.is_late = _has_waited(label) and (batched is None or batched.is_late)
            records.relabel(self._batch.labels, device, label)
