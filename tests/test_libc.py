"""conda-forge builds Python for an old C library, so its `os` lacks Linux's newer calls."""

import errno
import os
import socket
import sys
from pathlib import Path

import pytest

from shoal.deploy.local import plan_coordinator
from shoal.process.siblings import Siblings
from shoal.store.replicas import self_search
from shoal.system import libc

pytestmark = pytest.mark.skipif(sys.platform != "linux", reason="these calls are Linux's")


@pytest.fixture(autouse=True)
def conda_python(monkeypatch):
    for name in "memfd_create", "pidfd_open":
        monkeypatch.delattr(os, name, raising=False)


def test_fronts_counts_are_in_memory_and_only_lent_on_purpose(tmp_path):
    with Siblings(plan_coordinator(tmp_path, "c", {"fronts": 2})).lending(0) as lent:
        assert Path(f"/proc/self/fd/{lent.counts}").readlink().name.startswith("memfd:")
        assert not os.get_inheritable(lent.counts)


def test_a_processs_connection_is_shut_for_it():
    with (
        socket.create_server(("127.0.0.1", 0)) as server,
        socket.create_connection(server.getsockname()) as its,
    ):
        self_search._shut(os.getpid(), its.fileno(), its.getsockname())
        assert its.recv(1, socket.MSG_DONTWAIT) == b""


def test_a_failure_is_an_os_error():
    with pytest.raises(OSError) as raised:
        libc.call("close", -1)
    assert raised.value.errno == errno.EBADF
