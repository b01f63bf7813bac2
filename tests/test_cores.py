"""Which cores a pinned process's child may use."""

import os
import sys

import pytest

from shoal.system import cores

SUPERVISOR = 7


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux pins")
@pytest.mark.parametrize(
    ("allowed", "inherited", "expected"),
    [({0, 1, 2}, {1}, {0, 2}), ({0, 1, 2}, {0, 1, 2}, {0, 1, 2}), ({1}, {1}, {1})],
)
def test_a_child_keeps_off_its_parents_core_if_there_is_another(monkeypatch, allowed, inherited, expected):
    threads = {}
    monkeypatch.setattr(os, "sched_getaffinity", {SUPERVISOR: allowed, 0: inherited}.get)
    monkeypatch.setattr(os, "sched_setaffinity", threads.__setitem__)
    cores.unpin(SUPERVISOR)
    assert os.getpid() in threads and all(each == expected for each in threads.values())
