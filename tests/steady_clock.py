"""Clocks that stand still while this process is stopped, starved or collecting garbage.

A test whose parts all run in one process can then set a short deadline, and no pause uses it up.
Sleeping and computing still count, and so does blocking that lets other threads run.
"""

import contextlib
import gc
import threading
import time
from time import monotonic as real_s
from time import sleep as real_sleep
from time import time as real_date_s

from shoal.ingress import arrival

BEAT_S, LONGEST_BEAT_S = 0.01, 0.03


class SteadyClock:
    def __init__(self):
        self._lock = threading.RLock()
        self._pauses = []  # When each ended in real time, and how long it was.
        self._paused_s = self._collected_s = self._collecting_since = 0.0
        self._beat = real_s(), self._worked_s()

    def now_s(self, beats=False):
        with self._lock:
            now_s, (beat_s, worked_s) = real_s(), self._beat
            late_s = now_s - beat_s - LONGEST_BEAT_S
            if beats or late_s > 0:
                self._beat = now_s, self._worked_s()
                if (pause_s := late_s - max(self._beat[1] - worked_s, 0.0)) > 0:
                    self._paused_s += pause_s
                    self._pauses.append((now_s, pause_s))
            return now_s - self._paused_s

    def date_s(self):
        with self._lock:
            self.now_s()
            return real_date_s() - self._paused_s

    def sleep(self, seconds):
        until_s = self.now_s() + seconds
        real_sleep(seconds)
        while (left_s := until_s - self.now_s()) > 0:
            real_sleep(left_s)

    def paused_within_s(self, last_s):
        since_s = real_s() - last_s
        return sum(min(pause_s, ended_s - since_s) for ended_s, pause_s in self._pauses if ended_s > since_s)

    def note_collection(self, phase, _):
        if phase == "stop":
            self._collected_s += time.thread_time() - self._collecting_since
        self._collecting_since = time.thread_time()

    def _worked_s(self):
        return time.process_time() - self._collected_s


@contextlib.contextmanager
def steady_time(patch):
    clock, ended, read_kernel = SteadyClock(), threading.Event(), arrival._read

    def beat():
        while not ended.wait(BEAT_S):
            clock.now_s(beats=True)

    def read_kernel_steadily(connection):
        """The kernel says how long ago bytes came, by its own clock."""
        heard_s, round_trip_s = read_kernel(connection)
        return heard_s + clock.paused_within_s(clock.now_s() - heard_s), round_trip_s

    beating = threading.Thread(target=beat, daemon=True)
    patch.setattr(time, "sleep", clock.sleep)
    patch.setattr(time, "time", clock.date_s)
    patch.setattr(time, "monotonic", clock.now_s)
    patch.setattr(arrival, "_read", read_kernel_steadily)
    gc.callbacks.append(clock.note_collection)
    beating.start()
    try:
        yield
    finally:
        ended.set()
        beating.join()
        gc.callbacks.remove(clock.note_collection)
