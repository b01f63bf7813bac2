"""After any damage, a repair keeps what is sound in the file and its WAL, and what a restore would give."""

import asyncio
import contextlib
import random
import shutil
import sqlite3
from collections import Counter

import msgspec
import pytest

from shoal.cluster.fleets import CARDS_PREFIX
from shoal.cluster.state import MEMBERS_PREFIX
from shoal.front.accounts import use_records
from shoal.front.charges import Cost, Reading
from shoal.front.jobs import pausing
from shoal.ledger import records as ledger
from shoal.ledger.balances import Balances
from shoal.ledger.folding import Folder
from shoal.ledger.writer import CreditWriter
from shoal.repair.pages import PAGE_BYTES
from shoal.store import backup, identity, sqlite_file
from shoal.store.base import upsert
from shoal.upgrade.procedure import BEGUN
from tests.repair.test_credit import Ledger
from tests.repair.test_kinds import BOUND, encode
from tests.store.endings.test_copies import no_flushes  # noqa: F401
from tests.store.test_backup import shoal_store

FRAME_BYTES = 24 + PAGE_BYTES
KINDS = "request/", "answer/000000000001/", "jobs/head/file/ada/", "jobs/part/000000000001/n/p/file/ada/"


def new_record(rng):
    name = rng.randbytes(12).hex()
    value = encode(msgspec.structs.replace(BOUND, engine=name + "x" * rng.choice([0, 300, 300, 6000])))
    return rng.choice(KINDS) + name, value


def crash(site, rng, early, late, backup_after=None):
    """Its files are left as if it had died with `late` commits in the WAL. Returns what was confirmed."""

    async def write(store):
        for step in range(late):
            await store.put_if_absent(*(record := new_record(rng)))
            confirmed.update([record])
            if step == backup_after:
                await backup.back_up(store, site.backup, ledger.PREFIX, ledger.HEAD)
        shutil.copytree(site.settings.dir, site.folder / "crashed", ignore=shutil.ignore_patterns("*-shm"))

    confirmed = dict(new_record(rng) for _ in range(early))
    site.use(lambda store: asyncio.gather(*(store.put_if_absent(*each) for each in confirmed.items())))
    site.use(write)
    shutil.copytree(site.folder / "crashed", site.settings.dir, dirs_exist_ok=True)
    return confirmed


def harm(path, rng, how):
    data = bytearray(path.read_bytes())
    at = rng.randrange(len(data))
    match how:
        case "bit":
            data[at] ^= 1 << rng.randrange(8)
        case "zeros":
            size = min(rng.choice([512, 4096, 40_000]), len(data) - at)
            data[at : at + size] = bytes(size)
        case "sector" | "block":
            size = 512 if how == "sector" else 4096
            data[at - at % size : at - at % size + size] = bytes(min(size, len(data) - at + at % size))
        case "tail":
            del data[max(at, 1) :]
    path.write_bytes(data)


def wal_of(site):
    return sqlite_file.files(site.file)[1]


def kept_of(site, confirmed):
    values = site.values()
    assert all(values[key] in (value, b"lost") for key, value in confirmed.items() if key in values)
    return {key for key, value in confirmed.items() if values.get(key) == value}


@pytest.mark.parametrize("seed", range(80))
def test_a_repair_keeps_all_of_the_backup_and_no_id_becomes_unused_unsaid(lone, seed):
    rng, ways = random.Random(seed), ["bit", "zeros", "tail"] if seed < 60 else ["sector", "block"]
    confirmed = crash(lone, rng, 60, 30, backup_after=rng.randrange(30))
    for _ in range(rng.randint(1, 3)):
        harm(rng.choice([lone.file, wal_of(lone)]), rng, rng.choice(ways))
    said = lone.repair("--yes")
    kept = kept_of(lone, confirmed)
    assert {key for key, _ in backup.records_in(lone.backup, "", "~")} - {identity.KEY} <= kept
    assert "can void two promises" in said or all(key in said for key in confirmed.keys() - kept)


@pytest.mark.parametrize("seed", [*range(39), 174])
def test_a_flipped_bit_in_the_wal_costs_at_most_one_record(lone, seed):
    rng = random.Random(seed)
    confirmed, data = crash(lone, rng, 20, 20), bytearray(wal_of(lone).read_bytes())
    frame = 32 + FRAME_BYTES * rng.randrange(len(data) // FRAME_BYTES - 1)
    at = [rng.randrange(32), frame + rng.randrange(24), frame + rng.randrange(24, FRAME_BYTES)][seed % 3]
    data[at] ^= 1 << rng.randrange(8)
    wal_of(lone).write_bytes(data)
    with contextlib.suppress(sqlite3.DatabaseError):  # As when a coordinator tries to start.
        sqlite_file.connect(lone.file).close()
    lone.repair("--yes")
    assert len(confirmed.keys() - kept_of(lone, confirmed)) <= 1


@pytest.mark.parametrize("at", [0, 7, 9, 17, 24 + 2000])
def test_so_does_one_in_its_last_frame(lone, at):
    confirmed, data = crash(lone, random.Random(0), 20, 20), bytearray(wal_of(lone).read_bytes())
    data[at - FRAME_BYTES] ^= 1
    wal_of(lone).write_bytes(data)
    assert "can void two promises" not in (said := lone.repair("--yes"))
    assert all(key in said for key in confirmed.keys() - kept_of(lone, confirmed))


def test_a_commit_that_a_crash_has_torn_is_no_damage(lone):
    confirmed = crash(lone, random.Random(0), 20, 20)
    count = sqlite_file.files(lone.file)[3]
    noted = count.read_bytes()
    with contextlib.closing(sqlite_file.connect(lone.file)) as db:
        db.execute("BEGIN")
        db.execute("DELETE FROM records2")
        sqlite_file.commit(db, lone.file)
        files = {path: path.read_bytes() for path in (lone.file, wal_of(lone))}
    files[wal_of(lone)] = files[wal_of(lone)][:-PAGE_BYTES] + b"\xff" * PAGE_BYTES
    for path, data in (files | {count: noted}).items():
        path.write_bytes(data)
    assert "has no damage" in lone.repair() and kept_of(lone, confirmed) == confirmed.keys()


def test_a_record_that_is_damaged_after_a_gap_is_named(lone):
    confirmed, data = crash(lone, random.Random(1), 20, 40), bytearray(wal_of(lone).read_bytes())
    key = next(key for key in list(confirmed)[30:] if key.startswith("request/"))
    data[32 + 24 + 2000] ^= 1
    wal_of(lone).write_bytes(data.replace(row := key.encode() + confirmed[key][:9], row[:-1] + b"\xc1"))
    assert key in lone.repair("--yes") and lone.values()[key] == b"lost"


@pytest.mark.parametrize("seed", range(40))
def test_a_bad_sector_or_block_of_the_wal_costs_at_most_one_commit_and_counts_no_credit_twice(lone, seed):
    async def write(store):
        credit.store, credit.folder = store, Folder(store)
        for step in range(12):
            await store.put_if_absent(*(record := new_record(rng)))
            confirmed.update([record])
            await upsert(store, "account/ada", lambda _, step=step: b'{"step": %d}' % step)
            await credit.work()
            if step % 4 == 3:
                await credit.fold(120)
        shutil.copytree(lone.settings.dir, lone.folder / "crashed", ignore=shutil.ignore_patterns("*-shm"))

    async def claim_again(store):
        writer = CreditWriter(store)
        for call in credit.calls:
            writer.credit(*call)
        await writer.commit()
        await Folder(store).fold(0, "")

    def totals():
        return Counter(lone.use(lambda store: Balances(store).page()))

    rng, credit, confirmed = random.Random(seed), Ledger(), {}
    lone.use(write)
    shutil.copytree(lone.folder / "crashed", lone.settings.dir, dirs_exist_ok=True)
    harm(wal_of(lone), rng, ["sector", "block"][seed % 2])
    said = lone.repair("--yes")
    lost = confirmed.keys() - kept_of(lone, confirmed)
    assert len(lost) <= 1 and ("can void two promises" in said or all(key in said for key in lost))
    assert lone.values()["account/ada"] == b'{"step": 11}' or "account/ada" in said
    assert (credit.earned - totals()).total() <= credit.earned.total() // 12
    lone.use(claim_again)
    assert totals() <= credit.earned


def test_what_follows_a_gap_in_the_wal_is_kept(lone):
    confirmed, data = crash(lone, random.Random(0), 20, 30), bytearray(wal_of(lone).read_bytes())
    data[32 : 32 + 5 * FRAME_BYTES] = bytes(5 * FRAME_BYTES)
    wal_of(lone).write_bytes(data)
    assert "can void two promises" in lone.repair("--yes")
    assert kept_of(lone, confirmed) >= set(list(confirmed)[:20] + list(confirmed)[23:])


@pytest.mark.parametrize("sector", [bytes(512), random.Random(0).randbytes(512)], ids=["zeros", "noise"])
def test_so_is_what_follows_a_bad_first_sector(lone, sector):
    confirmed = crash(lone, random.Random(0), 20, 40)
    with wal_of(lone).open("r+b") as wal:
        wal.write(sector)
    lone.repair("--yes")
    assert kept_of(lone, confirmed) >= set(list(confirmed)[:20] + list(confirmed)[23:])


def test_a_sound_wal_is_kept_when_the_file_has_lost_its_tail(lone):
    confirmed = crash(lone, random.Random(0), 1500, 10)
    with lone.file.open("r+b") as file:
        file.truncate(lone.file.stat().st_size * 7 // 10)
    lone.repair("--yes")
    assert kept_of(lone, confirmed) >= set(list(confirmed)[-10:])


def test_a_store_that_is_behind_its_backup_gets_the_later_of_each_record_and_one_ledger(site):
    async def go_on(store):
        for key in "account/ada", ledger.HEAD:
            await upsert(store, key, lambda old: old + b" ")
        await store.delete(ledger.RUNS + "00" * 16)
        await store.put_if_absent("request/later", b"later")
        await identity.beat(store, "c", await identity.read(store), "")

    site.put({"account/ada": b"{}", ledger.HEAD: b"\x90", ledger.RUNS + "00" * 16: b"\x80"})
    early = list(site.records.find()) if site.records is not None else site.file.read_bytes()
    site.use(go_on)
    site.back_up()
    later = site.values()
    if site.records is None:
        site.file.write_bytes(early)
        sqlite_file.files(site.file)[3].unlink()
    else:
        site.records.delete_many({})
        site.records.insert_many(early)
    site.put({"request/own": b"own"})
    assert "The backup has writes that the store has lost" in site.repair("--yes")
    assert site.use(identity.read).owed
    assert site.values() | {identity.KEY: b""} == later | {identity.KEY: b"", "request/own": b"own"}


def test_a_backup_of_a_later_store_is_not_passed_over(lone):
    early = lone.file.read_bytes()
    lone.use(lambda store: identity.set_back(store, "forced"))
    lone.back_up()
    lone.file.write_bytes(early)
    refused = lone.try_repair("--yes")
    assert refused.exit_code and "restore it" in refused.output


def test_a_backup_from_before_a_restore_brings_back_no_use_and_no_job(lone):
    def use(account, minute):
        reading = Reading(account, 0, minute, minute, b"id", {0: Cost(tokens=81)})
        lone.use(lambda store: use_records.make_sure_of(store, [reading]))

    lone.back_up()
    earlier = lone.backup.rename(lone.folder / "earlier")
    job = {"jobs/head/batch/ada/1": b"open", "jobs/active/batch/ada/1/n": b""}
    lone.put(job | {"jobs/head/file/ada/1": b"file"})
    use("ada", 1)
    use("bob", 1)
    lone.back_up()
    assert shoal_store("restore", earlier, "--replace", "--yes", "--config", lone.config).exit_code == 0
    use("ada", 2)
    crash(lone, random.Random(0), 0, 3)
    wal_of(lone).write_bytes(b"")
    assert "no credit, use or job" in lone.repair("--yes")
    assert {name: each["tokens"] for name, each in lone.use(use_records.read_all).items()} == {"ada": 81}
    assert {key for key in lone.values() if key.startswith("jobs/")} == {"jobs/head/file/ada/1"}


PASSING = (
    pausing.KEY,
    BEGUN,
    identity.RESTORING,
    CARDS_PREFIX + "old",
    MEMBERS_PREFIX + "old",
    "hold/credit/head",
)


def crash_after_deletes(site, keys, lost):
    """They are deleted between two other writes. The frames of the `lost` one of those three are zeros."""

    async def write(store):
        for step in (
            lambda: store.put_if_absent("request/first", b"first"),
            lambda: asyncio.gather(*map(store.delete, keys)),
            lambda: store.put_if_absent("request/last", b"last"),
        ):
            await step()
            ends.append(wal_of(site).stat().st_size)
        shutil.copytree(site.settings.dir, site.folder / "crashed", ignore=shutil.ignore_patterns("*-shm"))

    ends = [32]
    site.use(write)
    shutil.copytree(site.folder / "crashed", site.settings.dir, dirs_exist_ok=True)
    with wal_of(site).open("r+b") as wal:
        wal.seek(ends[min(lost)])
        wal.write(bytes(ends[max(lost) + 1] - wal.tell()))


@pytest.mark.parametrize("lost", [[0], [1]])
@pytest.mark.parametrize("key", PASSING)
def test_a_gap_brings_back_nothing_that_held_only_for_a_while(lone, key, lost):
    lone.put({key: b"then", CARDS_PREFIX + "main": b"still"})
    crash_after_deletes(lone, [key], lost)
    assert "paused" not in lone.repair("--yes")
    assert lone.values().keys() == {identity.KEY, CARDS_PREFIX + "main", "request/first", "request/last"}


def test_jobs_are_not_left_paused_if_their_resuming_may_be_among_the_lost_writes(lone):
    lone.put({pausing.KEY: b"paused"})
    crash_after_deletes(lone, [pausing.KEY], lost=[1, 2])
    assert "jobs are no longer paused" in lone.repair("--yes") and pausing.KEY not in lone.values()


def test_a_pause_outlasts_the_repair_of_another_record(site):
    site.put({pausing.KEY: b"paused", "request/1": b"one"})
    site.damage("request/1")
    assert "paused" not in site.repair() and pausing.KEY in site.values()


def test_a_restore_brings_back_no_pause_of_jobs(lone):
    lone.put({pausing.KEY: b"paused", "request/1": b"one"})
    lone.back_up()
    assert shoal_store("restore", lone.backup, "--replace", "--yes", "--config", lone.config).exit_code == 0
    assert lone.values().keys() == {identity.KEY, "request/1"}


@pytest.mark.parametrize("has_backup", [False, True])
def test_a_lost_total_has_all_use_whose_pages_are_still_there(site, has_backup):
    def use(minute, tokens):
        reading = Reading("ada", 0, tokens, minute, b"%d" % tokens, {0: Cost(tokens=tokens)})
        site.use(lambda store: use_records.make_sure_of(store, [reading]))

    use(1, 1)
    if has_backup:
        site.back_up()
    use(1, 10)
    use(2, 100)
    site.damage(use_records.TOTALS + "ada")
    site.repair()
    use(2, 1000)
    assert site.use(use_records.read_all)["ada"]["tokens"] == 1111


@pytest.mark.cluster
def test_more_large_records_are_repaired_in_mongodb_than_fit_one_transaction(shared):
    keys = [f"{KINDS[3]}{number}" for number in range(100)]
    shared.put(values := dict.fromkeys(keys, bytes(1 << 20)))
    shared.back_up()
    shared.records.update_many({"_id": {"$in": keys}}, {"$bit": {"revision": {"xor": 1}}})
    shared.repair()
    assert shared.values().items() >= values.items()


@pytest.mark.parametrize("is_index_left", [False, True])
def test_a_new_id_whose_row_lay_in_a_gap_is_named_and_stays_used(lone, is_index_left):
    crash_after_deletes(lone, [], lost=[1])
    data, left = bytearray(wal_of(lone).read_bytes()), (3, 4, 5) if is_index_left else (4, 5)
    for at in range(32, len(data), FRAME_BYTES):
        if b"request/last" in data[at : at + FRAME_BYTES] and int.from_bytes(data[at : at + 4]) not in left:
            data[at : at + FRAME_BYTES] = bytes(FRAME_BYTES)
    wal_of(lone).write_bytes(data)
    assert "request/last" in lone.repair("--yes") and lone.values()["request/last"] == b"lost"


def test_a_store_that_only_its_folder_knows_to_lack_writes_is_repaired(lone):
    further = lone.use(identity.read).after_beat("c")
    asyncio.run(identity.Witness(lone.settings.dir).save(identity.seen_after(None, further)))
    assert lone.try_repair(input="n").exit_code
    assert "lacks writes that this coordinator has seen" in lone.repair("--yes")
    repaired = lone.use(identity.read)
    assert repaired.owed and repaired.follows(further, shared=False, may_found=False)
