"""Whatever part of an SQLite file is damaged, each record comes out as it was written, or is named."""

import asyncio
import random

import pytest

from shoal.repair.pages import PAGE_BYTES, Pages
from shoal.repair.salvage import salvage
from shoal.store.base import closing
from shoal.store.sqlite import SqliteStore


@pytest.fixture(scope="module")
def written(tmp_path_factory):
    """A file whose trees all have branches, with values that overflow, and with rewrites and deletes."""
    path, rng = tmp_path_factory.mktemp("store") / "store.sqlite", random.Random(0)
    keys = [f"request/{rng.randbytes(20).hex()}" for _ in range(160)]

    async def write():
        async with closing(SqliteStore(path)) as store:
            sizes = (9000 if at % 40 == 30 else rng.randrange(200) for at in range(len(keys)))
            made = await asyncio.gather(*map(store.put_if_absent, keys, map(rng.randbytes, sizes)))
            await asyncio.gather(*(store.cas(keys[at], made[at].edition, b"new") for at in range(1, 160, 8)))
            await asyncio.gather(*map(store.delete, keys[::7]))
            return dict(await store.scan(""))

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("shoal.store.sqlite.first_edition", lambda: rng.getrandbits(52))
        records = asyncio.run(write())
    return path.read_bytes(), records


def salvaged(tmp_path, data, records):
    (path := tmp_path / "damaged").write_bytes(data)
    kept = []
    with path.open("rb") as file:
        damage = salvage(Pages(file.fileno()), 0, lambda *row: kept.append(row))
    assert len(kept) == len(dict(kept)) and dict(kept).items() <= records.items()
    missing = records.keys() - dict(kept).keys()
    assert damage.has_unnamed or damage.records.keys() == missing
    return damage, missing


def flipped(data, place, bit):
    return data[:place] + bytes([data[place] ^ bit]) + data[place + 1 :]


def overwritten(data, pages, fill=bytes):
    data = bytearray(data)
    for page in pages:
        data[page * PAGE_BYTES : (page + 1) * PAGE_BYTES] = fill(PAGE_BYTES)
    return bytes(data)


def test_a_whole_file_has_no_damage(tmp_path, written):
    damage, missing = salvaged(tmp_path, *written)
    assert not (missing or damage.voids_promises)


def test_a_flipped_bit_costs_at_most_one_record(tmp_path, written):
    (data, records), rng, hits = written, random.Random(0), 0
    headers = [page + at for page in range(0, len(data), PAGE_BYTES) for at in range(12)]
    for place in headers + rng.sample([at for at, byte in enumerate(data) if byte], 800):
        damage, missing = salvaged(tmp_path, flipped(data, place, 1 << rng.randrange(8)), records)
        assert len(missing) <= 1 and not damage.has_unnamed, place
        hits += len(missing)
    assert hits


def test_a_flipped_bit_in_any_copy_of_a_key_costs_nothing(tmp_path, written):
    data, records = written
    for key in sorted(records)[::10]:
        places = [at for at in range(len(data)) if data.startswith(key.encode(), at)]
        assert len(places) >= 3
        for place in places:
            for bit in 0x01, 0x80:
                assert not salvaged(tmp_path, flipped(data, place + 20, bit), records)[1]


@pytest.mark.parametrize("fill", [bytes, random.Random(0).randbytes])
def test_a_lost_page_costs_only_the_rows_on_it(tmp_path, written, fill):
    data, records = written
    for page in range(len(data) // PAGE_BYTES):
        damage, missing = salvaged(tmp_path, overwritten(data, [page], fill), records)
        assert not damage.has_unnamed
        if data[page * PAGE_BYTES] == 13:
            assert all(key.encode() in data[page * PAGE_BYTES :][:PAGE_BYTES] for key in missing)
        else:  # The schema, a branch, an index, or the rest of one long value.
            assert all(len(records[key].value) > PAGE_BYTES for key in missing) and len(missing) <= 1


def test_a_page_of_rows_and_any_other_are_lost_together(tmp_path, written):
    data, records = written
    pages = range(len(data) // PAGE_BYTES)
    rows = max(page for page in pages if data[page * PAGE_BYTES] == 13)
    for page in pages:
        assert not salvaged(tmp_path, overwritten(data, [rows, page]), records)[0].has_unnamed


def test_records_that_are_gone_with_all_their_keys_are_owned_up_to(tmp_path, written):
    data, records = written
    assert salvaged(tmp_path, overwritten(data, range(1, 4)), records)[0].has_unnamed
    for size in range(PAGE_BYTES, len(data), 3001):
        salvaged(tmp_path, data[:size], records)
