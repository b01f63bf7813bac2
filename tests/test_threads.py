"""A thread that stands still is told from one that is idle or busy."""

import threading

from shoal.front.requests.grammars import Grammars
from shoal.runtime.threads import WatchedThreads
from shoal.text.grammar import MAX_LOSSES, TIMEOUT_S


def test_only_a_job_that_outlasts_its_looks_counts():
    with WatchedThreads(2, "test") as threads:
        began, may_end = threading.Event(), threading.Event()
        threads.submit(lambda: began.set() or may_end.wait())
        began.wait()
        looks = [threads.look() for _ in range(5)]
        may_end.set()
    assert looks == [0, 1, 2, 3, 4]
    assert threads.look() == 0


def test_a_thread_that_takes_up_no_job_counts_too():
    may_begin = threading.Event()
    with WatchedThreads(1, "test") as threads:
        threads._initializer = may_begin.wait
        looks = [threads.look() for _ in range(5)]
        may_begin.set()
    assert looks == [0, 1, 2, 3, 4]


def test_a_front_whose_parsers_are_slow_has_no_hung_thread():
    threads, began, may_end = Grammars()._threads, threading.Event(), threading.Event()
    with threads:
        threads.submit(lambda: began.set() or may_end.wait())
        began.wait()
        looks = [threads.look() for _ in range(round(MAX_LOSSES * TIMEOUT_S) + 3)]
        may_end.set()
    assert not any(looks[:-2]) and looks[-2:] == [1, 2]
