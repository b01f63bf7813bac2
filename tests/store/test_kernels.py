"""A kernel on which MongoDB crashes must not get a member's data set aside."""

import platform
import signal

import pytest

from shoal.store.replicas import mongod


@pytest.mark.parametrize(
    ("release", "bad"),
    [
        ("6.18.7-200.fc43", False),
        ("6.19.0", True),
        ("7.0.0-14-generic", True),
        ("7.0.13", True),
        ("7.0.14", False),
    ],
)
def test_a_crash_on_a_bad_kernel_is_not_the_datas_fault(monkeypatch, release, bad):
    monkeypatch.setattr(platform, "system", lambda: "Linux")
    monkeypatch.setattr(platform, "release", lambda: release)
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.pthread.rseq=0")
    assert mongod.blames_data(-signal.SIGSEGV) != bad
    assert mongod.blames_data(-signal.SIGABRT)
    assert (release in mongod.explain_exit(-signal.SIGSEGV)) == bad
    assert mongod.environment()["GLIBC_TUNABLES"].endswith("rseq=1") == bad
