"""What each kind of record becomes, in SQLite and in MongoDB."""

import asyncio
import shutil
import tarfile
from pathlib import Path

import msgspec
import pytest

from shoal.cluster import bans, publication, state
from shoal.cluster.endings import effects, pages
from shoal.cluster.endings.entries import KeyEnded, Listed
from shoal.cluster.endings.writer import Endings
from shoal.front.accounts.keys import Account, Accounts
from shoal.front.errors import ApiError, IdLost
from shoal.front.ids.records import IdempotencyRecord, Records
from shoal.ledger import attestations
from shoal.repair.kinds import UNKNOWN, kind_of
from shoal.store import backup, election, formats, identity
from shoal.store.base import StoreAway
from shoal.text.body import Defaults
from tests.repair.rig import spoil, spoil_index
from tests.store.test_backup import shoal_store
from tests.store.test_orders import TERMS

BOUND = IdempotencyRecord(b"content", "version", "model", 1, 0.0, "engine", None)
RESERVED = IdempotencyRecord.reserved(b"content", 0.0, Defaults(), "")
encode = msgspec.msgpack.encode


def ids(store):
    return Records(store, lambda: asyncio.sleep(0))


def endings(site, store):
    async def no_steward(stamp, everywhere):
        return False

    return Endings(store, site.settings.dir, no_steward)


def accounts(site, store):
    return Accounts(store, True, b"secret", bans.Bans, endings(site, store))


def create(site, *names):
    async def create_all(store):
        return {name: await accounts(site, store).create(Account(name)) for name in names}

    return site.use(create_all)


def end(site, act):
    async def log(store):
        await endings(site, store).save(await endings(site, store).append(act))
        await effects.repeat(site.settings.dir, store)

    site.use(log)


def test_an_error_names_the_repair_and_only_the_damaged_record_fails(site):
    site.put({"request/1": b"one", "request/2": b"two"})
    site.damage("request/1")
    one, two = site.use(
        lambda store: asyncio.gather(store.get("request/1"), store.get("request/2"), return_exceptions=True)
    )
    assert isinstance(one, StoreAway) and "shoal store repair" in str(one) and two.value == b"two"
    assert "shoal store repair" in shoal_store("backup", site.backup, "--config", site.config).output


def test_a_backup_gives_an_id_only_if_it_was_bound_by_then(site):
    site.put({"request/bound": encode(BOUND), "request/job": encode(RESERVED)})
    site.back_up()
    site.put({f"request/{name}": encode(BOUND) for name in ("job", "later", "sound")})
    before = site.values()
    site.damage("request/bound", "request/job", "request/later")
    said = site.repair()
    for name in "job", "later":
        assert f"request/{name}: a request under that id gets 410" in said
        for call in lambda store: ids(store).find(name), lambda store: ids(store).bind(name, BOUND):  # noqa: B023
            with pytest.raises(IdLost):
                site.use(call)
    assert site.values() == before | {"request/job": b"lost", "request/later": b"lost"}


def test_a_backup_from_before_a_forced_start_gives_no_id_that_may_have_been_bound_anew(site):
    site.put({"request/1": encode(BOUND)})
    site.back_up()
    site.use(lambda store: identity.set_back(store, "forced"))
    site.put({"request/1": encode(msgspec.structs.replace(BOUND, seed=2))})
    site.damage("request/1")
    assert "another history" in site.repair() and site.values()["request/1"] == b"lost"


def test_an_account_is_suspended_unless_the_backup_has_its_last_write(site):
    keys = create(site, "same", "old", "gone")
    site.back_up()
    keys |= create(site, "new", "sound")
    site.put({"account/old": site.values()["account/old"] + b" "})
    end(site, KeyEnded("gone"))
    site.damage(*(f"account/{name}" for name in ("same", "old", "gone", "new")))

    def working():
        def works(key):
            try:
                return site.use(lambda store: accounts(site, store).authenticate(key))
            except ApiError:
                return False

        return {name for name, key in keys.items() if works(key)}

    assert "shoal keys rotate new" in site.repair() and working() == {"same", "sound"}
    shoal_store("reinstate", "old", "--config", site.config)
    shoal_store("reinstate", "gone", "--config", site.config)
    shoal_store("reinstate", "new", "--config", site.config)
    assert working() == {"same", "sound", "old"}


@pytest.mark.parametrize("key", [bans.KEY, pages.HEAD])
def test_bans_and_lifts_outlast_the_damage_of_their_records(site, key):
    lifted, held = "192.0.2.0/24", "198.51.100.0/24"
    end(site, Listed("networks", lifted, True))
    site.back_up()
    end(site, Listed("networks", lifted, False))
    end(site, Listed("networks", held, True))
    site.damage(key)
    site.repair()
    assert "live" in site.use(identity.read).past  # So each steward gives it the folder's log.
    site.use(lambda store: effects.repeat(site.settings.dir, store))
    assert site.use(bans.read).networks == {held}
    end(site, Listed("networks", held, False))
    assert not site.use(bans.read).networks


def test_nothing_that_was_deleted_or_has_changed_comes_back_from_a_backup(site):
    part, changed = "jobs/part/000000000001/nonce/abc/file/ada/1", "jobs/head/batch/ada/2"
    site.put({"jobs/head/file/ada/1": b"file", part: b"content", changed: b"running"})
    site.back_up()
    site.use(lambda store: asyncio.gather(store.delete("jobs/head/file/ada/1"), store.delete(part)))
    site.put({changed: b"cancelled", part + "0": b"later"})
    site.damage(changed, part + "0")
    said = site.repair()
    assert set(site.values()) == {identity.KEY} and "gets 404" in said and "gets 410" in said


def test_the_small_records_of_a_cluster(site):
    staging = encode(publication.Staging("new", "old"))
    published, deed = publication.PUBLICATIONS_PREFIX + "new", attestations.PREFIX + "device"
    lost = [election.KEY, "tally/c/of/front-0", "clock/answers", "replaced-admin-key/1", state.TERMS_KEY]
    site.put(dict.fromkeys([*lost, published, deed], b"7"))
    site.put({publication.STAGED_KEY: staging, "answer/1/key": encode({"clock_s": 9000.0})})
    site.damage(*lost, published, deed)
    site.repair()
    values = site.values()
    assert msgspec.json.decode(values[election.KEY])["epoch"] > 10**9 < int(values["tally/c/of/front-0"])
    assert float(values["clock/answers"]) == 8700 and "replaced-admin-key/1" in values
    assert state.TERMS_KEY not in values and msgspec.msgpack.decode(values[published])["is_staged"]
    assert site.use(lambda store: attestations.bind(store, "device", "thief")) != "thief"


def test_a_record_whose_key_is_damaged_too_is_left_out(site):
    site.put(junk := dict.fromkeys(["credit/runs/zz", "credit/shards/0x", "jobs/part/1", "leaders"], b"1"))
    site.damage(*junk)
    assert site.repair().count("left out") == len(junk) and set(site.values()) == {identity.KEY}


def test_a_lost_identity_suspends_the_keys_only_where_others_have_counted_in_it(site):
    site.damage(identity.KEY)
    site.repair()
    found, seen = site.use(identity.read), identity.Witness(site.settings.dir).read()
    assert found.follows(seen, shared=True, may_found=False) and found.owed == (site.records is not None)


def test_one_record_of_each_kind_in_a_released_store(tmp_path):
    """It stays in its release's format, and can then be upgraded."""
    with tarfile.open(Path(__file__).parents[1] / "upgrade" / "bd8e9b3f-1.tar.xz") as archive:
        archive.extractall(tmp_path / "whole", filter="data")
    [whole] = (tmp_path / "whole").rglob("store.sqlite")
    before = dict(backup.records_in(whole, "", "~"))
    samples = {kind_of(key): key for key in before if key != "clock/jobs-gaps"}
    assert UNKNOWN not in samples and len(samples) >= 15
    for number, key in enumerate(samples.values()):
        folder = tmp_path / str(number)
        shutil.copytree(whole.parent, folder / "data", ignore=shutil.ignore_patterns("library"))
        shutil.copy(next((tmp_path / "whole").rglob("secret")), folder / "secret")
        (config := folder / "shoal.toml").write_text('name = "c0"\ndir = "data"\nsecret_file = "secret"\n')
        spoil(file := folder / "data" / "store.sqlite", key)
        done = shoal_store("repair", "--config", config, catch_exceptions=False)
        assert done.exit_code == 0 and key in done.output, done.output
        after = dict(backup.records_in(file, "", "~"))
        others = {name for name in before if after.get(name) != before[name]} - {key, identity.KEY}
        assert all(name.startswith("credit/") and key == "credit/head" for name in others)
        done = shoal_store("upgrade", "--fail-jobs", "--config", config, catch_exceptions=False)
        assert "is upgraded" in done.output, done.output


def test_an_earlier_releases_backup_gives_no_key_since_nothing_says_whether_it_was_revoked(lone):
    old = msgspec.structs.replace(lone.use(identity.read), format=formats.FIRST)
    lone.put({identity.KEY: identity.encode(old)})
    lone.put({"account/eve": b'{"account": {"name": "eve", "chats": 3}, "key_hash": "stolen"}'})
    lone.use(lambda store: backup.back_up(store, lone.backup, "credit/", "credit/head"))
    lone.put({"account/eve": b'{"account": {"name": "eve", "chats": 3}, "key_hash": null}'})
    lone.damage("account/eve")
    report, mended = lone.repair(), backup.read(lone.file, "account/eve")
    assert b"stolen" not in mended and "shoal keys rotate eve" in report
    assert msgspec.json.decode(mended)["account"]["chats"] == 3


@pytest.mark.parametrize("part", ["key", "value"])
def test_a_volunteers_key_ends_with_the_terms_although_damage_hid_its_account_then(site, part):
    async def give(store, device):
        own = accounts(site, store)
        await own.set_terms(TERMS)
        return await own.give_volunteer(device, await own.nonce(device), 10**9, {})

    ended = site.use(lambda store: give(store, "b" * 24))
    site.back_up()
    key = "account/device-" + "b" * 24
    if part == "value":
        site.damage(key)
    elif site.records is None:
        spoil_index(site.file, key)
    else:
        site.records.update_one({"_id": key}, {"$set": {"key": "elsewhere"}})
    site.use(lambda store: accounts(site, store).set_terms(None))
    later = site.use(lambda store: give(store, "a" * 24))
    site.repair()
    assert site.use(lambda store: accounts(site, store).authenticate(later))
    with pytest.raises(ApiError, match="revoked"):
        site.use(lambda store: accounts(site, store).authenticate(ended))
