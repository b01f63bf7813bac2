import hashlib
import os
import shutil

from shoal.cluster.legacy import upgrade_seals
from shoal.cluster.library import Library


def test_check_keys_and_their_name_are_synced_so_that_they_survive_power_loss(tmp_path, monkeypatch):
    library, synced = Library(tmp_path), []
    path = library.keys_dir / "slice"

    def fsync(descriptor):
        stat = os.fstat(descriptor)
        synced.append((stat.st_ino, stat.st_size, path.exists()))

    monkeypatch.setattr(os, "fsync", fsync)
    library.save_keys("slice", b"keys")
    file, folder = path.stat(), library.keys_dir.stat()
    assert synced == [(file.st_ino, file.st_size, False), (folder.st_ino, folder.st_size, True)]
    assert library.keys("slice") == b"keys"


def test_keys_count_only_for_their_own_slice_and_secret(tmp_path):
    library = Library(tmp_path, b"secret")
    library.save_keys("slice", b"keys")
    shutil.copy(library.keys_dir / "slice", library.keys_dir / "other")
    assert (library.keys("slice"), library.keys("other")) == (b"keys", None)
    assert Library(tmp_path, b"rotated").keys("slice") is None


def test_keys_under_the_first_releases_checksum_are_kept_with_their_age(tmp_path):
    library = Library(tmp_path, b"secret")
    for name, keys in (("retired", b"keys"), ("damaged", b"kays")):
        (library.keys_dir / name).write_bytes(hashlib.sha256(b"keys").digest() + keys)
    os.utime(library.keys_dir / "retired", (1000, 1000))
    upgrade_seals(library)
    assert (library.keys("retired"), library.keys("damaged")) == (b"keys", None)
    assert (library.keys_dir / "retired").stat().st_mtime == 1000
