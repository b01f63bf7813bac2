"""A backup holds each file whole or not at all, whenever it is deleted."""

import itertools

import msgspec

from shoal.front.jobs.backups import reconcile
from shoal.front.jobs.records import Envelope
from shoal.store.backup import back_up, copy_into
from shoal.store.base import Record, StoreAway
from tests.store.fakes import MemoryStore


def stored(name, state, *parts):
    head = Record(msgspec.msgpack.encode(Envelope(f"of-{name}", "ada", 0, state)), len(state))
    return {f"jobs/head/{name}": head} | {
        f"jobs/part/{1:012d}/of-{name}/{part}/{name}": Record(b"", 1) for part in ("", *parts)
    }


RUNNING = stored("batch", b"running") | stored("input", b"file", *map(str, range(3)))
ENDED = stored("batch", b"ended", "results")


async def restored_with_a_delete_before(call, path):
    def values(records):
        return {key: record.value for key, record in records.items()}

    async def network(_call, _key, effect):
        if next(calls) == call:
            live.clear()
            live.update(ENDED)
        return effect()

    calls, live = itertools.count(), dict(RUNNING)
    await back_up(MemoryStore(live, network), path, "credit/", "credit/head", reconcile=reconcile)
    await copy_into(copy := MemoryStore(), path)
    assert values(copy.records) in map(values, (RUNNING, ENDED, RUNNING | ENDED))
    return live == ENDED


async def test_a_batch_that_ends_during_a_backup_has_its_input_or_its_results(tmp_path):
    call = 0
    while await restored_with_a_delete_before(call, tmp_path / str(call)):
        call += 1
    assert call > len(RUNNING)


async def test_large_heads_are_backed_up_over_a_slow_link(tmp_path):
    class SlowStore(MemoryStore):
        async def scan(self, *arguments, **named):
            if len(page := await super().scan(*arguments, **named)) > 4:
                raise StoreAway
            return page

    live = {key: record for name in range(10) for key, record in stored(name, b"large").items()}
    await back_up(SlowStore(live), tmp_path / "backup", "credit/", "credit/head", reconcile=reconcile)
    await copy_into(copy := MemoryStore(), tmp_path / "backup")
    assert copy.records.keys() == live.keys()


async def test_a_response_that_ends_during_a_backup_is_not_there_without_its_id_record(tmp_path):
    queued = stored("response/ada/1", b"open") | {"request/1": Record(b"reserved", 1)}
    ended = stored("response/ada/1", b"ended") | {"request/1": Record(b"bound", 2)}

    async def network(_call, _key, effect):
        if next(calls) == ends_at:
            live.update(ended)
        return effect()

    for ends_at in range(20):
        calls, live, path = itertools.count(), dict(queued), tmp_path / str(ends_at)
        await back_up(MemoryStore(live, network), path, "credit/", "credit/head", reconcile=reconcile)
        await copy_into(copy := MemoryStore(), path)
        has_ended = b"ended" in copy.records["jobs/head/response/ada/1"].value
        assert copy.records["request/1"].value == b"bound" or not has_ended
    assert live == queued
