import pytest

from shoal.deploy import replacing
from tests.repair.rig import Site
from tests.store import test_replacing

server = test_replacing.server


@pytest.fixture(params=["sqlite", pytest.param("mongodb", marks=pytest.mark.cluster)])
def site(request, tmp_path, monkeypatch):
    monkeypatch.setattr(replacing, "QUIET_S", 0)
    server = request.getfixturevalue("server") if request.param == "mongodb" else None
    return Site(tmp_path, server)


@pytest.fixture
def lone(tmp_path):
    return Site(tmp_path)


@pytest.fixture
def shared(tmp_path, server, monkeypatch):
    monkeypatch.setattr(replacing, "QUIET_S", 0)
    return Site(tmp_path, server)
