"""A thread's CPU time without its garbage collections, which are no client's doing."""

import gc
import threading
import time


class _Collections(threading.local):
    spent_s = began_s = 0.0

    def count(self, phase: str, _: dict[str, int]) -> None:
        now_s = time.thread_time()
        if phase == "stop":
            self.spent_s += now_s - self.began_s
        self.began_s = now_s


_collections = _Collections()
gc.callbacks.append(_collections.count)


def own_cpu_s() -> float:
    return time.thread_time() - _collections.spent_s
