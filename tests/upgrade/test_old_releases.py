"""What an old release finds when it is started again, and what the next upgrade finds after it."""

import contextlib
import sqlite3
import tomllib
from unittest.mock import Mock

import pytest

from shoal.cluster import admin_keys
from shoal.cluster.library import Library
from shoal.cluster.state import MEMBERS_PREFIX
from shoal.config import secrets
from shoal.config.settings import load_settings
from shoal.deploy.local import LocalCoordinator, plan_coordinator
from shoal.errors import BadInput
from shoal.model.experts.proof import Checker
from shoal.model.experts.slices import Slice, view_tensors
from shoal.model.toy import make_toy
from shoal.origin.library_writer import LibraryWriter
from shoal.origin.retired_keys import RetiredKeys
from shoal.store import mark, sqlite_file, summed
from shoal.store.sqlite import SqliteStore
from tests.cluster.test_admin_keys import is_replaced, serve
from tests.deploy.test_secret_copies import FIRST, as_of_0_2_1
from tests.store.fakes import MemoryStore
from tests.store.test_backup import put


async def test_a_second_upgrade_starts_with_a_key_that_the_old_release_rotated_in_between(
    tmp_path, monkeypatch
):
    before, latest = (as_of_0_2_1(FIRST.with_new_admin_key()) for _ in range(2))
    settings, witness = Mock(dir=tmp_path), mark.Witness(tmp_path)
    secrets.refuse_outdated(settings, before)
    await serve(store := MemoryStore(), before)
    await witness.save(mark.Mark("store"))
    with pytest.raises(BadInput):
        secrets.refuse_outdated(settings, latest)
    witness.path.write_bytes(summed.with_sum(b'{"id": "store", "beats": {"a": 1}}'))  # As 0.2.1 writes it.
    secrets.refuse_outdated(settings, latest)
    monkeypatch.setattr(admin_keys, "followed", Mock(side_effect=[latest, EOFError]))
    with pytest.raises(EOFError):  # At its second look.
        await admin_keys.note_replaced_forever(store, settings)
    assert await is_replaced(store, latest)  # It could as well be an older, stolen one.
    assert await is_replaced(store, before)
    assert not await is_replaced(store, latest.with_new_admin_key())
    witness.path.write_bytes(summed.with_sum(b'{"id": "store", "beats": {"a": 2}}'))
    with pytest.raises(BadInput):
        secrets.refuse_outdated(settings, before)


def test_release_0_2_1_reads_the_settings_of_a_plain_up(tmp_path):
    config = LocalCoordinator(plan_coordinator(tmp_path, "c0", {"local_only": True}), "s" * 32).config
    assert "local_only" not in tomllib.loads(config.read_text())
    assert load_settings(config).local_only


@pytest.mark.parametrize("arithmetic", [1, 2])
def test_release_0_2_1_finds_only_those_retired_keys_that_it_can_read(tmp_path, arithmetic):
    model, library = (
        make_toy(tmp_path / "toy", arithmetic=arithmetic),
        Library(tmp_path / "library", b"secret"),
    )
    name = model.manifest.slices[0][0].hash
    experts = Slice(view_tensors((model.files / name).read_bytes()))
    library.save_keys(
        name, keys := Checker(b"secret", experts.hidden, experts.intermediate).make_keys(experts)
    )
    (writer := LibraryWriter(library)).sweep((), may_go_back=True)
    assert (library.keys_dir / name).exists() == (arithmetic == 1)
    assert library.keys(name) == keys and name in RetiredKeys(library, Mock())._ages()
    writer.sweep([name], may_go_back=True)  # It is published again.
    assert [path.name for path in library.keys_dir.iterdir()] == [name]


@pytest.mark.parametrize("is_upgraded", [False, True])
async def test_release_0_2_0_binds_no_id_in_an_upgraded_file(tmp_path, is_upgraded):
    path = tmp_path / "store.sqlite"
    await put(SqliteStore(path), mark.KEY, mark.encode(mark.Mark("store", is_upgraded=is_upgraded)))
    await put(SqliteStore(path), beat := MEMBERS_PREFIX + "a")
    sqlite_file.tidy(path)
    with contextlib.closing(sqlite3.connect(path, isolation_level=None)) as old:
        old.execute("UPDATE records SET revision = revision + 1 WHERE key = ?", [beat])
        with contextlib.suppress(sqlite3.IntegrityError):
            old.execute("INSERT INTO records VALUES (?, ?, ?)", ("request/1", b"old", 1))
    sqlite_file.tidy(path)
    assert await put(SqliteStore(path), "request/1", b"new") == (b"new" if is_upgraded else b"old")
