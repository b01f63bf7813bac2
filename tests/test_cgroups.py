"""The limits of a container or a service count, however the system lays them out."""

import psutil
import pytest

from shoal.system import cgroups, cores
from shoal.system.memory import usable_memory_bytes

V1, V2 = "4:memory:/a/b::c\n2:cpu,cpuacct:/a/b::c\n1:name=systemd:/x\n0::/\n", "0::/a/b::c\n"


@pytest.fixture
def lay_out(tmp_path, monkeypatch):
    def lay_out(own, files):
        for name, text in (files | {"own": own}).items():
            (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
            (tmp_path / name).write_text(text)

    monkeypatch.setattr(cgroups, "CGROUPS", tmp_path)
    monkeypatch.setattr(cgroups, "OWN_CGROUPS", tmp_path / "own")
    monkeypatch.setattr(cores, "core_numbers", lambda: list(range(64)))
    return lay_out


@pytest.mark.parametrize(
    ("own", "files"),
    [
        (V2, {"a/b::c/memory.max": "max\n", "a/memory.max": "5000\n"}),
        (V2, {"a/b::c/memory.high": "5000\n", "a/b::c/memory.max": "9000\n"}),
        (V1, {"memory/a/b::c/memory.limit_in_bytes": "5000\n"}),
        (V1, {"memory/memory.limit_in_bytes": "5000\n"}),
        (V1, {"memory/memory.stat": "cache 7\nhierarchical_memory_limit 5000\n"}),
    ],
)
def test_a_limit_on_memory_is_seen(lay_out, own, files):
    lay_out(own, files)
    assert usable_memory_bytes() == 5000


@pytest.mark.parametrize(
    ("own", "files", "count"),
    [
        (V2, {"a/cpu.max": "250000 100000\n", "a/b::c/cpu.max": "max 100000\n"}, 3),
        (V1, {"cpu/cpu.cfs_quota_us": "50000\n", "cpu/cpu.cfs_period_us": "100000\n"}, 1),
        (V1, {"cpu/cpu.cfs_quota_us": "-1\n", "cpu/cpu.cfs_period_us": "100000\n"}, 64),
    ],
)
def test_a_quota_of_cpu_time_is_seen(lay_out, own, files, count):
    lay_out(own, files)
    assert cores.usable_cores() == count


@pytest.mark.usefixtures("lay_out")
def test_a_system_without_cgroups_has_the_whole_machine():
    assert (usable_memory_bytes(), cores.usable_cores()) == (psutil.virtual_memory().total, 64)
