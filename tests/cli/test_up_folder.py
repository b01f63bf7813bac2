"""`shoal up` in a folder that holds the user's own files."""

import pytest

from shoal.cli.loopback import LoopbackCluster, Wishes
from shoal.cluster.ports import reserve_ports
from shoal.cluster.site.deployment import add_coordinators
from shoal.errors import BadInput


def is_refused_and_unchanged(folder):
    def contents():
        return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}

    before = contents()
    with pytest.raises(BadInput, match="another --dir"):
        LoopbackCluster(folder, Wishes(port=0), print)
    return contents() == before


def test_a_deployments_folder_is_refused(tmp_path):
    add_coordinators(tmp_path, ["127.0.0.1"], {})
    assert is_refused_and_unchanged(tmp_path)


def test_a_deployments_coordinator_is_refused_without_the_rest(tmp_path):
    add_coordinators(tmp_path / "site", ["127.0.0.1"], {})
    (tmp_path / "host").mkdir()
    (tmp_path / "site" / "c0").rename(tmp_path / "host" / "c0")
    assert is_refused_and_unchanged(tmp_path / "host")


@pytest.mark.parametrize("name", ["admin.key", "cluster.json", "model/model.safetensors"])
def test_a_file_in_its_way_is_kept(tmp_path, name):
    (tmp_path / name).parent.mkdir(exist_ok=True)
    (tmp_path / name).write_text("mine")
    assert is_refused_and_unchanged(tmp_path)


async def test_the_port_may_be_given_as_a_setting(tmp_path):
    port = reserve_ports(1)
    cluster = LoopbackCluster(tmp_path, Wishes(settings={"port": port}), print)
    await cluster.stop()
    assert [each.settings.port for each in cluster.coordinators] == [port]
