"""The tests' clock hides pauses of the whole process, and nothing that the code itself spends."""

import ctypes
import time


def test_a_freeze_takes_no_time(steady_clock):
    began_s = time.monotonic()
    ctypes.PyDLL(None).usleep(1_000_000)  # It keeps Python's lock, so no thread runs.
    assert time.monotonic() - began_s < 0.5


def test_computing_takes_its_time_though_no_other_thread_runs(steady_clock):
    began_s, began_cpu_s = time.monotonic(), time.thread_time()
    sum(range(30_000_000))
    assert 0.9 * (time.thread_time() - began_cpu_s) < time.monotonic() - began_s
