import os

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
