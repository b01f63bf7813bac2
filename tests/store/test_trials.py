"""A trial is declared. Clocks, addresses and beats make none of a real restore."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import msgspec
import pytest
from click.testing import CliRunner

from shoal.cli import keys
from shoal.store import guard, identity, summed
from shoal.wire.messages import Directory
from shoal.worker import machine
from tests.store.test_identity import Coordinator, used_store
from tests.store.test_restores import is_served, restored_copy, serve_as_before


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


async def test_a_clock_that_was_ahead_makes_no_drill_of_a_real_restore(tmp_path, monkeypatch):
    old, _ = await used_store(tmp_path)
    other, tomorrow_s = Coordinator(tmp_path, "b", old), identity.time.time() + 86_400
    with monkeypatch.context() as patch:
        patch.setattr(identity, "time", SimpleNamespace(time=lambda: tomorrow_s))
        for _ in range(5):
            await other.serve()
    await Coordinator(tmp_path, "a", await restored_copy(old, tmp_path), host="new").serve()
    await is_served(Coordinator(tmp_path, "a", old))
    assert not await is_served(other)


@pytest.mark.parametrize("host", ["spare", "shared"])
@pytest.mark.parametrize("beats_meanwhile", [0, 10])
@pytest.mark.parametrize("forced", [False, True])
@pytest.mark.parametrize("trial", [False, True])
async def test_only_a_declared_trial_leaves_the_old_store_in_force(
    tmp_path, host, beats_meanwhile, forced, trial
):
    live, _ = await used_store(tmp_path)
    other = await Coordinator(tmp_path, "b", live).serve()
    copy = await restored_copy(live, tmp_path, trial)
    if forced:
        await identity.set_back(copy, "forced")
    for each in [Coordinator(tmp_path, "a", copy, host=host)] * 3 + [other] * beats_meanwhile:
        await serve_as_before(each)
    assert not await is_served(Coordinator(tmp_path, "a", live))
    assert await is_served(other) == trial


@pytest.mark.parametrize("trials", [(False, True), (True, False)])
async def test_one_real_restore_among_trials_replaces_the_first_store(tmp_path, trials):
    old = store = (await used_store(tmp_path))[0]
    other = await Coordinator(tmp_path, "b", old).serve()
    for trial in trials:
        store = await restored_copy(store, tmp_path / str(trial), trial)
        await serve_as_before(Coordinator(tmp_path, "a", store))
    assert not await is_served(Coordinator(tmp_path, "a", old))
    assert not await is_served(other)


@pytest.mark.parametrize("layout", ["stays", "left"])
@pytest.mark.parametrize("place", ["spare", "home"])
@pytest.mark.parametrize("serves_next", [None, "a trial", "the same"])
async def test_a_restore_that_a_folder_served_before_trials_were_declared_is_real(
    tmp_path, layout, place, serves_next
):
    old, first = await used_store(tmp_path)
    other = await Coordinator(tmp_path, "b", old).serve()
    await Coordinator(tmp_path, "a", copy := await restored_copy(old, tmp_path)).serve()
    left = msgspec.to_builtins(await identity.read(old))
    earlier = {"stays": [left | {"place": "home", "since_s": 1}], "left": left}[layout]
    written = msgspec.to_builtins(await identity.read(copy)) | {"place": place, layout: earlier}
    first.witness.path.write_bytes(summed.with_sum(msgspec.json.encode(written | {"paces": {"a": [1, []]}})))
    if serves_next == "a trial":
        copy = await restored_copy(copy, tmp_path / "next", trial=True)
    if serves_next:
        await serve_as_before(Coordinator(tmp_path, "a", copy))
    assert not await is_served(Coordinator(tmp_path, "a", old))
    assert not await is_served(other)


@pytest.mark.parametrize("bootstrap", [False, True])
async def test_a_live_folder_and_a_trial_leave_each_other_alone(tmp_path, bootstrap):
    live, first = await used_store(tmp_path)
    rehearsing = await Coordinator(tmp_path, "b", trial := await restored_copy(live, tmp_path, True)).serve()
    before = dict(trial.records), dict(live.records)
    assert not await is_served(Coordinator(tmp_path, "a", trial, bootstrap))
    assert not await is_served(Coordinator(tmp_path, "b", live, bootstrap))
    assert (trial.records, live.records) == before
    assert await is_served(first) and await is_served(rehearsing)


@pytest.mark.parametrize("meets", ["the earlier", "the later"])
async def test_of_two_restores_that_know_nothing_of_each_other_no_clock_picks_one(tmp_path, meets):
    lost, _ = await used_store(tmp_path)
    stores = {name: await restored_copy(lost, tmp_path / f"of-{name}") for name in "ab"}
    served = {name: await Coordinator(tmp_path, name, store).serve() for name, store in stores.items()}
    visitor, host = "ba" if meets == "the earlier" else "ab"
    assert not await is_served(Coordinator(tmp_path, visitor, stores[host]))
    assert not await is_served(served[host])
    assert await is_served(served[visitor])


async def test_a_trial_that_has_no_map_yet_makes_no_worker_forget_its_live_cluster(monkeypatch):
    answers = [Directory(["ws://c"], ["http://c"]), Directory([], []), Directory([], [], ["ws://c/trial"])]
    monkeypatch.setattr(machine, "get_json", AsyncMock(side_effect=[*answers, answers[-1]]))
    host = machine.Machine.__new__(machine.Machine)
    host._lookups, host._find_key = machine.Turns(min), None
    host.elsewhere, host._is_lost = [], False
    host._urls, host.fronts, host.earlier_fronts, host._session, host._enrol = (
        ["http://c"],
        [],
        [],
        None,
        None,
    )
    for _ in range(2):
        await host.find_dispatchers()
    with pytest.raises(OSError, match="trial"):
        await host.find_dispatchers()


@pytest.mark.parametrize("reaches_trial", [False, True])
@pytest.mark.parametrize("trial", [False, True])
async def test_a_trials_settings_revoke_no_live_key(tmp_path, monkeypatch, trial, reaches_trial):
    live, _ = await used_store(tmp_path)
    rehearsing = await Coordinator(tmp_path, "b", await restored_copy(live, tmp_path, trial)).serve()
    settings = SimpleNamespace(dir=rehearsing.witness.path.parent, url="http://c", ca_file=None)
    directory = Directory([], [], []) if reaches_trial else Directory([], ["http://c"])
    monkeypatch.setattr("shoal.config.settings.load_settings", lambda path: settings)
    monkeypatch.setattr("shoal.config.secrets.admin_key", lambda settings: "key")
    monkeypatch.setattr(keys, "call", call := Mock(return_value=msgspec.to_builtins(directory)))
    result = CliRunner().invoke(keys.command, ["revoke", "ada", "--config", __file__])
    assert (result.exit_code == 0) == (call.call_args.args[0] != "GET") == (reaches_trial == trial)
