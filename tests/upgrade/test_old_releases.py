"""What an old release finds when it is started again, and what the next upgrade finds after it."""

import contextlib
import sqlite3
import tomllib
from unittest.mock import Mock

import pytest

from shoal.cluster.library import Library
from shoal.cluster.state import MEMBERS_PREFIX
from shoal.config.settings import load_settings
from shoal.deploy.local import LocalCoordinator, plan_coordinator
from shoal.model.experts.proof import Checker
from shoal.model.experts.slices import Slice, view_tensors
from shoal.model.toy import make_toy
from shoal.origin.library_writer import LibraryWriter
from shoal.origin.retired_keys import RetiredKeys
from shoal.store import mark, sqlite_file
from shoal.store.sqlite import SqliteStore
from tests.store.test_backup import put


def test_release_0_2_1_reads_the_settings_of_a_plain_up(tmp_path):
    config = LocalCoordinator(plan_coordinator(tmp_path, "c0", {"local_only": True}), "s" * 32).config
    assert "local_only" not in tomllib.loads(config.read_text())
    assert load_settings(config).local_only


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


def test_retired_keys_that_0_3_1_hid_are_found_and_get_their_name_back(tmp_path):
    model, library = make_toy(tmp_path / "toy", arithmetic=2), Library(tmp_path / "library", b"secret")
    name = model.manifest.slices[0][0].hash
    experts = Slice(view_tensors((model.files / name).read_bytes()))
    keys = Checker(b"secret", experts.hidden, experts.intermediate).make_keys(experts)
    library.save_keys(name, keys)
    (library.keys_dir / name).rename(library.keys_dir / f"{name}.2")
    assert library.keys(name) == keys and name in RetiredKeys(library, Mock())._ages()
    LibraryWriter(library).sweep([name])
    assert [path.name for path in library.keys_dir.iterdir()] == [name]
