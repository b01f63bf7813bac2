import pytest

from shoal.errors import BadInput
from shoal.store.replicas.mongod import find_mongod


@pytest.fixture
def install(tmp_path, monkeypatch):
    def install(release):
        (tmp_path / "mongod").write_text(f"#!/bin/sh\necho 'db version v{release}'\n")
        (tmp_path / "mongod").chmod(0o755)
        monkeypatch.setenv("PATH", str(tmp_path))

    return install


@pytest.mark.parametrize("release", ["4.4.29", "7.0.28"])
def test_an_old_mongod_is_refused_by_its_release(install, release):
    install(release)
    with pytest.raises(BadInput, match=f"is MongoDB {release}, and the store needs MongoDB 8"):
        find_mongod()


@pytest.mark.parametrize("release", ["8.0.4", "10.1.0-rc1"])
def test_a_later_one_is_taken(install, tmp_path, release):
    install(release)
    assert find_mongod() == str(tmp_path / "mongod")
