import itertools

import pytest

from scripts import run_tests


def test_every_test_belongs_to_one_shard():
    for cluster, alone in itertools.product([False, True], repeat=2):
        marks = {"cluster": cluster, "alone": alone}
        assert sum(eval(shard.markers, marks) for shard in run_tests.plan([0])) == 1


@pytest.mark.parametrize("count", [24, 25, 32, 200])
def test_shards_that_run_side_by_side_share_no_core(count):
    cores = list(range(3, 3 + count))
    assert sorted(core for shard in run_tests.plan(cores) for core in shard.cores) == cores


def test_failed_shards_fail_the_run_and_stop_no_other(tmp_path, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(tmp_path))
    monkeypatch.setattr(run_tests, "PYTEST", "false")
    with pytest.raises(SystemExit, match="failed: plain, cluster, alone"):
        run_tests.main([])
