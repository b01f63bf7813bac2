"""A trial is declared. Clocks, addresses and beats make none of a real restore."""

from types import SimpleNamespace

import msgspec
import pytest

from shoal.store import guard, mark, summed
from tests.store.test_mark import Coordinator, used_store
from tests.store.test_restores import is_served, restored_copy


@pytest.fixture(autouse=True)
def every_call_is_checked(monkeypatch):
    monkeypatch.setattr(guard, "TRUSTED_S", 0)


async def test_a_clock_that_was_ahead_makes_no_drill_of_a_real_restore(tmp_path, monkeypatch):
    old, _ = await used_store(tmp_path)
    other, tomorrow_s = Coordinator(tmp_path, "b", old), mark.time.time() + 86_400
    with monkeypatch.context() as patch:
        patch.setattr(mark, "time", SimpleNamespace(time=lambda: tomorrow_s))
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
        await mark.set_back(copy, "forced")
    for each in [Coordinator(tmp_path, "a", copy, host=host)] * 3 + [other] * beats_meanwhile:
        await each.serve()
    assert not await is_served(Coordinator(tmp_path, "a", live))
    assert await is_served(other) == trial


@pytest.mark.parametrize("trials", [(False, True), (True, False)])
async def test_one_real_restore_among_trials_replaces_the_first_store(tmp_path, trials):
    old = store = (await used_store(tmp_path))[0]
    other = await Coordinator(tmp_path, "b", old).serve()
    for trial in trials:
        store = await restored_copy(store, tmp_path / str(trial), trial)
        await Coordinator(tmp_path, "a", store).serve()
    assert not await is_served(Coordinator(tmp_path, "a", old))
    assert not await is_served(other)


@pytest.mark.parametrize(
    ("layout", "place", "serves_next", "is_replaced"),
    [
        ("stays", "spare", None, False),
        ("left", "spare", None, False),
        ("stays", "spare", "a trial", False),
        ("stays", "home", None, True),
        ("stays", "home", "a trial", True),
        ("stays", "spare", "the same", True),
        ("left", "home", "the same", True),
    ],
)
async def test_a_folder_that_served_a_restore_under_the_last_release(
    tmp_path, layout, place, serves_next, is_replaced
):
    old, first = await used_store(tmp_path)
    other = await Coordinator(tmp_path, "b", old).serve()
    await Coordinator(tmp_path, "a", copy := await restored_copy(old, tmp_path)).serve()
    left = msgspec.to_builtins(await mark.read(old))
    earlier = {"stays": [left | {"place": "home", "since_s": 1}], "left": left}[layout]
    written = msgspec.to_builtins(await mark.read(copy)) | {"place": place, layout: earlier}
    first.witness.path.write_bytes(summed.with_sum(msgspec.json.encode(written | {"paces": {"a": [1, []]}})))
    if serves_next == "a trial":
        copy = await restored_copy(copy, tmp_path / "next", trial=True)
    if serves_next:
        await Coordinator(tmp_path, "a", copy).serve()
    assert not await is_served(Coordinator(tmp_path, "a", old))
    assert await is_served(other) != is_replaced
