"""Bans, rebinds, revocations and deletes reach the folders, from which a restore gets them."""

import asyncio
import contextlib
import itertools
import threading
import time
from functools import partial
from pathlib import Path
from unittest.mock import AsyncMock, Mock

import pytest
from aiohttp import ClientResponseError, test_utils, web
from msgspec.structs import replace

from shoal.cluster import bans, rebinding
from shoal.cluster.endings import pages
from shoal.cluster.endings.entries import Deleted, Entry, Listed
from shoal.cluster.endings.folder import Folder
from shoal.cluster.endings.writer import Endings
from shoal.cluster.fleets import Fleet
from shoal.cluster.state import Ask
from shoal.front.accounts.admin import AdminRoutes
from shoal.front.accounts.keys import Accounts
from shoal.front.accounts.shares import ShareTerms
from shoal.front.errors import ApiError
from shoal.ledger import attestations
from shoal.process.steward_link import StewardLink
from shoal.steward.copier import Copier
from shoal.steward.hub import Hub
from shoal.steward.planner import FIRST_STATE
from shoal.steward.service import saved_bans
from shoal.store import guard, keys
from shoal.store.base import StoreAway
from tests.clusters import eventually
from tests.store.fakes import MemoryStore
from tests.store.logs import endings_in
from tests.store.test_identity import Coordinator
from tests.store.test_restores import accounts, restored_copy

TERMS = ShareTerms(credit=1)
OWNER = "bb" * 32


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


@pytest.fixture
def patient(monkeypatch):
    for name in (
        "steward.hub.COPY_TIMEOUT_S",
        "process.steward_link.ANSWER_TIMEOUT_S",
        "system.disk.TIMEOUT_S",
    ):
        monkeypatch.setattr(f"shoal.{name}", 3600)


async def store_with_a_key(folder):
    await Coordinator(folder, "a", store := MemoryStore(), bootstrap=True).serve()
    await accounts(store).set_terms(TERMS)
    return store, await accounts(store).give_volunteer("d", await accounts(store).nonce("d"), 1, {})


async def call_front(endings, store, method, path, body=None):
    app, its = web.Application(), Accounts(store, True, bytes(32), bans.Bans, endings)
    app.add_routes(AdminRoutes(store, its, None, lambda: "admin", Path("/nowhere")).routes())
    async with test_utils.TestClient(test_utils.TestServer(app), raise_for_status=True) as client:
        await client.request(method, path, json=body, headers={"Authorization": "Bearer admin"})


async def ban(endings, store):
    await call_front(endings, store, "POST", "/v1/bans", {"subject": "192.0.2.1"})


async def is_banned(store):
    record = await store.get(bans.KEY)
    return bool(record) and bans.read_bans(record.value).networks == {"192.0.2.1/32"}


async def is_rebound(store):
    return await attestations.key_of(store, "device") == OWNER


async def has_no_terms(store):
    return await accounts(store).terms() is None


async def restore_with(folder, name, restored):
    await Coordinator(folder, name, restored).serve()


async def works_after_a_restore(key, folder, restored):
    await restore_with(folder, "a", restored)
    await keys.reinstate(restored, await keys.suspended_accounts(restored))
    with contextlib.suppress(ApiError):
        return bool(await accounts(restored).authenticate(key))
    return False


async def hubs_of(folder, store, names):
    """Their stewards copy only when asked. Returns a link to the first, as its roles have."""

    def link_to(name, follows):
        class Wire:
            def send(self, message):
                hubs[name]._receive(self, message) if isinstance(message, Ask) else link._receive(
                    self, message
                )

        link = StewardLink.__new__(StewardLink)
        link._ids, link._asked, link._dialer = itertools.count(), {}, Mock(link=Wire())
        hubs[name]._followers[link._dialer.link] = follows
        return link

    hubs = {}
    for name in names:
        hubs[name] = Hub(None, None, None, (await Coordinator(folder, name, store).copy()).copier)
    hubs[names[0]]._peers = {name: link_to(name, "state") for name in names[1:]}
    link = link_to(names[0], "view")
    link.hubs, link.copiers = hubs, {name: hub._copier for name, hub in hubs.items()}
    return link


async def is_revoked(store):
    await keys.reinstate(store, await keys.suspended_accounts(store))
    return all(each["revoked"] for each in await accounts(store).describe_all())


each_order = pytest.mark.parametrize(
    ("order", "holds"),
    [
        (ban, is_banned),
        (lambda endings, store: rebinding.rebind(endings, store, "device", OWNER), is_rebound),
        (lambda *where: call_front(*where, "DELETE", "/v1/volunteer-terms"), has_no_terms),
        (lambda *where: call_front(*where, "DELETE", "/v1/accounts/device-d/key"), is_revoked),
    ],
)


@pytest.mark.parametrize("kept", "abc")
@each_order
async def test_an_order_from_just_before_a_kill_outlasts_a_restore(tmp_path, patient, order, holds, kept):
    store, _ = await store_with_a_key(tmp_path)
    await attestations.bind(store, "device", "aa" * 32)
    link, restored = await hubs_of(tmp_path, store, "abc"), await restored_copy(store, tmp_path)
    await order(Endings(store, tmp_path / "a", link.have_copied), store)
    await restore_with(tmp_path, kept, restored)
    assert await holds(restored)


@pytest.mark.parametrize("is_direct", [False, True])
@pytest.mark.parametrize("disks", ["abc", "bca", "cab"])
async def test_a_delete_is_confirmed_once_two_folders_have_it(
    tmp_path, monkeypatch, patient, disks, is_direct
):
    def append(folder, entries):
        works[folder.path.parent.name].wait()
        real(folder, entries)

    def holders():
        return {name for name in disks if any(Folder(tmp_path / name).read())}

    store, _ = await store_with_a_key(tmp_path)
    link, real = await hubs_of(tmp_path, store, "abc"), Folder.append
    works = {name: threading.Event() for name in disks}
    monkeypatch.setattr(Folder, "append", append)
    endings = Endings(
        store, tmp_path / "a", link.have_copied, hand_over=link.hand_over if is_direct else None
    )
    adding = asyncio.create_task(endings.add(Deleted("key", b"", "part"), 10**10))
    try:
        works[disks[0]].set()
        await eventually(holders)
        await asyncio.wait([adding], timeout=0.2)
        assert not adding.done()
        works[disks[1]].set()
        await adding
        assert holders() == set(disks[:2])
    finally:
        for each in works.values():
            each.set()


def acts_in(folder):
    return [each.act for each in Folder(folder).read()]


async def delete_through(link, store, folder):
    endings = Endings(store, folder / "a", link.have_copied, hand_over=link.hand_over)
    await endings.add(act := Deleted("key", b"", "part"), 10**10)
    return act


@pytest.mark.parametrize("is_killed", [False, True])
async def test_a_delete_waits_for_no_write_to_the_log_and_still_gets_there(tmp_path, patient, is_killed):
    store, _ = await store_with_a_key(tmp_path)
    link = await hubs_of(tmp_path, store, "ab")
    act = await delete_through(link, store, tmp_path)
    assert pages.HEAD not in store.records
    await (link.copiers["b"].compare(time.time()) if is_killed else link.copiers["a"].append_waiting(0))
    for name in "ab":
        await link.copiers[name].copy(0)
    await Coordinator(tmp_path, "c", store).copy()
    assert [acts_in(tmp_path / name) for name in "abc"] == [[act]] * 3


async def test_a_delete_that_only_one_folder_takes_is_in_the_log_when_confirmed(tmp_path, patient):
    """So a coordinator that was down gets it, though the only one that ran is lost at once."""
    store, _ = await store_with_a_key(tmp_path)
    act = await delete_through(await hubs_of(tmp_path, store, "a"), store, tmp_path)
    await Coordinator(tmp_path, "b", store).copy()
    assert acts_in(tmp_path / "b") == [act]


async def test_a_delete_that_only_one_folder_could_take_is_not_confirmed(tmp_path, monkeypatch, patient):
    store, _ = await store_with_a_key(tmp_path)
    link = await hubs_of(tmp_path, store, "a")
    monkeypatch.setattr(pages, "append", Mock(side_effect=StoreAway))
    with pytest.raises(StoreAway):
        await delete_through(link, store, tmp_path)


@pytest.mark.parametrize(
    ("running", "in_state", "is_confirmed"), [("a", "abc", False), ("ab", "abc", True), ("a", "a", True)]
)
async def test_among_members_a_delete_needs_two_folders_unless_a_forced_start_has_left_one(
    tmp_path, monkeypatch, patient, running, in_state, is_confirmed
):
    store, _ = await store_with_a_key(tmp_path)
    link = await hubs_of(tmp_path, store, running)
    monkeypatch.setattr(Hub, "_dial", lambda *_: Mock(open=False, ask=AsyncMock()))
    for name, hub in link.hubs.items():
        hub._role = Mock(settings=Mock(store_members={each: each for each in "abc"}))
        hub._role.settings.name = name
        hub.dial_peers(replace(FIRST_STATE, addresses={each: each for each in in_state}))
    link.have_copied = partial(link.have_copied, among_members=True)
    with contextlib.nullcontext() if is_confirmed else pytest.raises(StoreAway):
        await delete_through(link, store, tmp_path)
    with contextlib.nullcontext() if is_confirmed else pytest.raises(StoreAway):
        await Endings(store, tmp_path / "a", link.have_copied).add(Deleted("logged", b"", "part"), 10**10)


@pytest.mark.parametrize("is_away", [False, True])
async def test_a_forced_start_leaves_one_folder_alone_once_the_other_fleets_are_away(
    tmp_path, monkeypatch, patient, is_away
):
    store, _ = await store_with_a_key(tmp_path)
    link = await hubs_of(tmp_path, store, "a")
    monkeypatch.setattr(Hub, "_dial", lambda *_: Mock(open=False, ask=AsyncMock()))
    hub = link.hubs["a"]
    hub._role = Mock(settings=Mock(store_members={each: each for each in "abc"}))
    hub._role.settings.name = "a"
    others = tuple(Fleet(each, addresses={each: each}, is_away=is_away) for each in "bc")
    hub.dial_peers(replace(FIRST_STATE, addresses={"a": "a"}, fleets=others))
    link.have_copied = partial(link.have_copied, among_members=True)
    with contextlib.nullcontext() if is_away else pytest.raises(StoreAway):
        await delete_through(link, store, tmp_path)


async def test_a_delete_that_the_log_cannot_take_is_appended_later(tmp_path, monkeypatch, patient):
    store, _ = await store_with_a_key(tmp_path)
    link = await hubs_of(tmp_path, store, "ab")
    with monkeypatch.context() as damaged:
        damaged.setattr(pages, "append", Mock(side_effect=StoreAway))
        act = await delete_through(link, store, tmp_path)
        await link.copiers["a"].append_waiting(0)
    await link.copiers["a"].append_waiting(0)
    assert [each.act for each in pages.page_of(await store.get(pages.HEAD)).entries] == [act]


@pytest.mark.parametrize("is_lost", [False, True])
async def test_a_peer_appends_what_a_lost_steward_did_not(tmp_path, patient, is_lost):
    store, _ = await store_with_a_key(tmp_path)
    link = await hubs_of(tmp_path, store, "ab")
    act, peer = await delete_through(link, store, tmp_path), link.copiers["b"]
    await peer.append_waiting(0)
    assert pages.HEAD not in store.records
    if not is_lost:
        await link.copiers["a"].append_waiting(0)
    await peer.copy(0)
    for _ in range(2):
        peer.accept([Entry(own := Deleted("its own", b"", "part"), 10**10)])
        await peer.append_waiting(time.monotonic() + 60)
    assert [each.act for each in pages.page_of(await store.get(pages.HEAD)).entries if each.act != own] == [
        act
    ]


async def test_a_trials_delete_is_a_trials_and_reaches_no_live_steward(tmp_path, patient):
    store, _ = await store_with_a_key(tmp_path)
    trial = await restored_copy(store, tmp_path, trial=True)
    (tmp_path / "trial").mkdir()
    link = await hubs_of(tmp_path / "trial", trial, "ab")
    link.copiers["b"].__dict__ = (await Coordinator(tmp_path, "a", store).copy()).copier.__dict__
    await delete_through(link, trial, tmp_path / "trial")
    assert {each.is_rehearsed for each in Folder(tmp_path / "trial" / "a").read()} == {True}
    assert not acts_in(tmp_path / "a")


async def test_a_delete_gets_two_folders_though_a_steward_has_yet_to_greet_the_store(tmp_path, patient):
    store, _ = await store_with_a_key(tmp_path)
    link = await hubs_of(tmp_path, store, "ab")
    link.copiers["b"]._greeted = lambda: "an earlier one"
    act = await delete_through(link, store, tmp_path)
    assert act in acts_in(tmp_path / "a") and act in acts_in(tmp_path / "b")


async def test_a_delete_that_no_disk_takes_gets_an_answer_and_is_not_confirmed(tmp_path, monkeypatch):
    store, _ = await store_with_a_key(tmp_path)
    monkeypatch.setattr("shoal.system.disk.TIMEOUT_S", 0.05)
    link, mended = await hubs_of(tmp_path, store, "ab"), threading.Event()
    monkeypatch.setattr("os.fsync", lambda _: mended.wait())
    endings = Endings(store, tmp_path / "a", link.have_copied, hand_over=link.hand_over)
    try:
        for _ in range(2):
            with pytest.raises(StoreAway, match="does not answer"):
                await endings.add(Deleted("key", b"", "part"), 10**10)
    finally:
        mended.set()


async def test_an_order_succeeds_although_no_steward_saves_it(tmp_path, monkeypatch):
    monkeypatch.setattr("shoal.steward.hub.COPY_TIMEOUT_S", 0.05)
    store, _ = await store_with_a_key(tmp_path)
    link = await hubs_of(tmp_path, store, "ab")
    monkeypatch.setattr(Copier, "_try", lambda *_, **__: asyncio.Event().wait())
    await ban(Endings(store, tmp_path / "a", link.have_copied), store)
    assert await is_banned(store) and bans.read_bans(saved_bans(tmp_path / "a")).networks


async def test_bans_that_could_not_be_saved_are_saved_once_they_can_be(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    first = await Coordinator(tmp_path, "a", store).copy()
    (in_the_way := Folder(tmp_path / "a").path).touch()
    for index in range(100):  # Several pages.
        entry = await endings_in(store).enforce(Listed("blanked", str(index), True))
        assert not await first.copier.copy(entry.stamp)
    in_the_way.unlink()
    assert await first.copier.copy(entry.stamp)
    assert len(bans.read_bans(saved_bans(tmp_path / "a")).blanked) == 100


async def test_a_steward_that_sees_new_terms_late_ends_no_keys_of_theirs(tmp_path):
    store, _ = await store_with_a_key(tmp_path)
    await accounts(store).set_terms(None)
    for name in "ab":
        await Coordinator(tmp_path, name, store).copy()
    await accounts(store).set_terms(TERMS)
    await Coordinator(tmp_path, "b", store).copy()
    key = await accounts(store).give_volunteer("d", await accounts(store).nonce("d"), 1, {})
    restored = await restored_copy(store, tmp_path)
    await Coordinator(tmp_path, "a", store).copy()
    assert await works_after_a_restore(key, tmp_path, restored)


@each_order
async def test_an_order_outlasts_a_restore_although_every_steward_was_down(tmp_path, order, holds):
    store, _ = await store_with_a_key(tmp_path)
    await attestations.bind(store, "device", "aa" * 32)
    restored = await restored_copy(store, tmp_path)
    await order(endings_in(store, tmp_path / "a"), store)
    await restore_with(tmp_path, "a", restored)
    assert await holds(restored)


@each_order
async def test_an_order_that_its_folder_cannot_save_holds_but_is_not_confirmed(tmp_path, order, holds):
    store, _ = await store_with_a_key(tmp_path)
    await attestations.bind(store, "device", "aa" * 32)
    (no_folder := tmp_path / "file").touch()
    with pytest.raises((StoreAway, ClientResponseError)):
        await order(endings_in(store, no_folder), store)
    assert await holds(store)


@pytest.mark.parametrize("order", ["ab", "ba"])
async def test_a_lifted_ban_does_not_return_from_a_folder_that_missed_the_lift(tmp_path, order):
    store, _ = await store_with_a_key(tmp_path)
    restored = await restored_copy(store, tmp_path)
    await ban(endings_in(store, tmp_path / "a"), store)
    await call_front(endings_in(store, tmp_path / "b"), store, "DELETE", "/v1/bans", {"subject": "192.0.2.1"})
    for name in order:
        await restore_with(tmp_path, name, restored)
    assert not await is_banned(restored)
