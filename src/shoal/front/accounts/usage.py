"""Carries a front's readings to its disk within a moment, and to the store every few seconds."""

import asyncio
import contextlib
import hashlib
import itertools
import logging
from collections import defaultdict
from collections.abc import Callable, Collection, Iterator
from pathlib import Path

from shoal.errors import BadInput
from shoal.front.accounts import legacy, readings, use_records
from shoal.front.accounts.keys import ANONYMOUS, Account
from shoal.front.cache import Cache
from shoal.front.charges import Charge, Cost, Limit, Meter, Page, Reading, minute_of
from shoal.store.base import Store, StoreAway
from shoal.store.sound import passing_damage
from shoal.system.disk import Disk
from shoal.system.durable import write_private

log = logging.getLogger(__name__)

WRITE_EVERY_S = 10.0
# Between those rounds, for the attempts whose limits may have been charged for the same tokens.
HURRIED_ROUNDS = 10
RUNNING_EVERY = 3  # A running reply that the store has heard of is in only one of so many rounds.
SAVE_PAUSE_S = 0.1  # Between writes to the disk, so a kill loses at most about this much.
WRITES_AT_ONCE = 16
LAST_SAVE_S = 2.0
MINUTE_KEPT_S = 10.0
READ_KEPT_S, MOST_PAGES_READ = 1.0, 16  # So that a herd of retries shares its reads.
NAME_BYTES = 8  # Of a request, among its account's of one minute.


def _name(request: str) -> bytes:
    return hashlib.blake2s(request.encode(), digest_size=NAME_BYTES).digest()


class Usage:
    def __init__(self, store: Store, front: str, folder: Path) -> None:
        self.minute = 0  # Of the cluster's running time, as last read.
        self.on_change: Callable[[Meter], None] = lambda meter: None
        self._minutes = Cache[int](MINUTE_KEPT_S, ahead_s=MINUTE_KEPT_S / 2, is_strict=True)
        self._store, self._pages = store, Cache[Page](READ_KEPT_S, MOST_PAGES_READ)
        self._coordinator, _, name = front.rpartition("/")
        self._path, self._disk = folder / (name + readings.SUFFIX), Disk()
        self._meters: dict[Meter, None] = {}  # Until the store has all of them.
        self._batch_sums: dict[Meter, None] = {}  # Those too, but no file or copy gets them.
        self._counters: dict[str, Meter] = {}  # Of requests, by account, until a write takes them.
        self._unsaved: set[Meter] = set()
        self._fresh: set[int] = set()  # The readings not yet written, unless the store was away since.
        # Its file has readings that the store has too, or a write to it has failed.
        self._is_outdated = False
        self._has_file = False  # One that ends with a whole block of this process's.
        self._adopted: list[Path] = []  # Other files. Those of readings go once its own has all of theirs.
        self._writing, self._saving = asyncio.Lock(), asyncio.Lock()

    @property
    def meters(self) -> Collection[Meter]:
        """A live view of those that the store may lack."""
        return self._meters.keys()

    def inherit(self, index: int, count: int, limit_of: Callable[[Account], Limit]) -> None:
        """Takes on the file of its last process, and its share of those of fronts that no longer run."""
        found: dict[int, Reading] = {}
        for path in self._path.parent.glob("front-*"):
            other = path.stem.removeprefix("front-")
            if not (other.isdecimal() and int(other) % count == index):
                continue
            try:
                found |= readings.read(path) if path.suffix == readings.SUFFIX else {}
            except OSError as error:
                log.warning("cannot read the use in %s: %s", path, error)
                continue
            if path != self._path:
                self._adopted.append(path)
        for each in found.values():
            meter = Meter(each, limit_of(Account(each.account, tokens_per_minute=each.limit)))
            meter.has_ended = meter.is_contested = True
            self._follow(meter, each.minute, each.request)
        self._is_outdated = bool(self._adopted)

    async def read_minute(self) -> int:
        """With each look-up of an account, so a front that trusts a key knows the running time too."""

        async def read() -> int:
            if running_s := await use_records.running_s(self._store):
                return int(running_s // 60)
            return self.minute or await use_records.last_minute(self._store)

        self.minute = await self._minutes.get(read)
        return self.minute

    async def read_day(self) -> int:
        """The minute in which the running time's present day began."""
        return minute_of(0, await self.read_minute())

    def page_of(self, bound_minute: int, job_minute: int | None) -> int:
        """A job is one use of its id, made when it was accepted, however late its attempts come."""
        return minute_of(bound_minute, self.minute if job_minute is None else job_minute)

    async def paid_prompts(self, account: str, minute: int, request: str) -> dict[int, Cost]:
        """By choice, for a retry. If it finds them cached, that must not take their price back."""
        if account == ANONYMOUS.name:
            return {}
        costs: dict[int, Cost] = {}
        while True:
            costs |= (page := await self._page(account, minute)).charge_of(_name(request)).costs
            if not page.is_full:
                return {index: Cost(cost.prompt) for index, cost in costs.items()}
            minute += 1

    async def _page(self, account: str, minute: int) -> Page:
        return await self._pages.get(
            lambda: use_records.read_page(self._store, account, minute), (account, minute)
        )

    def follow(self, meter: Meter, minute: int, request: str, has_record: bool = False) -> None:
        if has_record and meter.reading.account != ANONYMOUS.name:
            meter.reading.id_key = request
            self._fresh.add(meter.reading.id)
        self._follow(meter, minute, _name(request))

    def _follow(self, meter: Meter, minute: int, request: bytes) -> None:
        if meter.reading.account != ANONYMOUS.name:
            self._meters[meter] = None
            meter.bind(minute, request, self._note)

    def _note(self, meter: Meter) -> None:
        self._unsaved.add(meter)
        self.on_change(meter)

    def count_request(self, account: str) -> None:
        if account not in self._counters:
            self._counters[account] = meter = Meter.new(account)
            meter.has_ended = True
            self.follow(meter, self.minute, "")
        self._counters[account].on_request()

    def count_batch(self, account: str, day: int, name: str, tokens: int) -> Meter:
        """Its lines of that day have cost so much in all, by its record in the store.

        Its next front finds that there too. Any other copy would outlast a restore that forgets those lines.
        """
        meter = Meter.new(account)
        meter.has_ended = True
        if account != ANONYMOUS.name:
            self._batch_sums[meter] = None
            meter.bind(day, _name(name), lambda meter: None)
        meter.on_batch(tokens)
        return meter

    async def make_sure_of(self, meter: Meter) -> None:
        """Returns once the store has all of it, or raises `StoreAway`."""
        await use_records.make_sure_of(self._store, filter(None, [meter.last_reading]))

    async def read_all(self) -> dict[str, dict[str, int]]:
        await self.write()
        return await use_records.read_all(self._store)

    async def write_forever(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._save_forever())
            for number in itertools.count(1):
                for _ in range(HURRIED_ROUNDS):
                    await asyncio.sleep(WRITE_EVERY_S / HURRIED_ROUNDS)
                    await self._write(lambda meter: meter.is_urgent)
                await self.write(with_running=not number % RUNNING_EVERY)

    async def write(self, with_running: bool = True) -> None:
        await self._write(lambda meter: with_running or meter.is_due)
        with contextlib.suppress(StoreAway):
            for path in [each for each in self._adopted if each.suffix == legacy.SUFFIX]:
                with contextlib.suppress(OSError), passing_damage():  # It is tried again.
                    await legacy.add_file(self._store, self._coordinator, path)
                    await self._drop(path)

    async def save(self) -> None:
        """After the last write, so that the file holds just what the store lacks."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LAST_SAVE_S):
                await self._save()

    async def _write(self, is_due: Callable[[Meter], bool]) -> None:
        async def write_each(accounts: Iterator[tuple[str, list[Meter]]]) -> None:
            try:
                for account, meters in accounts:
                    with passing_damage():
                        await self._write_account(account, meters)
            except StoreAway:
                self._fresh.clear()  # It may come back by a forced start.
                self._batch_sums.clear()

        async with self._writing:
            due = defaultdict[str, list[Meter]](list)
            for meter in itertools.chain(self._meters, self._batch_sums):
                if meter.has_news and is_due(meter):
                    due[meter.reading.account].append(meter)
            accounts = iter(due.items())
            await asyncio.gather(*(write_each(accounts) for _ in range(min(len(due), WRITES_AT_ONCE))))

    async def _write_account(self, account: str, taken: list[Meter]) -> None:
        pages: dict[int, Page] = {}
        answers: dict[Meter, Charge] = {}
        minutes = defaultdict[int, list[Meter]](list)
        for meter in taken:
            minutes[meter.reading.minute].append(meter)
            meter.has_news = False
        if self._counters.get(account) in taken:
            del self._counters[account]
        try:
            for minute, meters in minutes.items():
                with passing_damage():
                    answers |= await self._merge(account, minute, meters, pages)
            await use_records.count(self._store, account, pages)
        except BaseException:
            answers.clear()
            raise
        finally:
            for meter in taken:
                self._settle(meter, answers.get(meter))

    async def _merge(
        self, account: str, minute: int, meters: list[Meter], pages: dict[int, Page]
    ) -> dict[Meter, Charge]:
        try:
            own = [meter.reading for meter in meters]
            merged, charges = await use_records.merge(self._store, account, minute, own, self._fresh)
        except BadInput as error:  # Its charges have outgrown the page.
            log.error("the account %r is not charged for some requests: %s", account, error)
            return {meter: Charge() for meter in meters}
        pages |= merged
        return {meter: charges[meter.reading.id] for meter in meters}

    def _settle(self, meter: Meter, charge: Charge | None) -> None:
        if charge is None:
            meter.has_news = True
            return
        meter.on_stored(charge)
        self._fresh.discard(meter.reading.id)
        if meter.has_ended and not meter.has_news:
            self._batch_sums.pop(meter, None)
            self._meters.pop(meter, None)
            self._is_outdated = True

    async def _save_forever(self) -> None:
        while True:
            if self._unsaved or self._is_outdated:
                await self._save()
            await asyncio.sleep(SAVE_PAUSE_S)

    async def _save(self) -> None:
        async with self._saving:
            is_whole = self._is_outdated or not self._has_file
            data = readings.block(each.reading for each in (self._meters if is_whole else self._unsaved))
            self._unsaved.clear()
            self._is_outdated = self._has_file = False
            try:
                await self._disk.write(write_private if is_whole else readings.append, self._path, data)
            except OSError:
                self._is_outdated = True
                return
            self._has_file = True
            for path in [each for each in self._adopted if each.suffix == readings.SUFFIX]:
                await self._drop(path)

    async def _drop(self, path: Path) -> None:
        with contextlib.suppress(OSError):
            await self._disk.write(path.unlink, missing_ok=True)
            self._adopted = [each for each in self._adopted if each != path]
