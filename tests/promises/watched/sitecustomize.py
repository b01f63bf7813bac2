"""With this folder on `PYTHONPATH`, fronts and the bench's clients note when they were kept from running.

Their own clocks stay real. A line of the file `PAUSES` has the kind of process, and a pause's start and end.
"""

import os
import sys
import threading
import time
from pathlib import Path

BEAT_S, LONGEST_BEAT_S = 0.01, 0.03


def watch(kind):
    """Time in which the process computed is no pause."""
    beat_s, worked_s = time.time(), time.process_time()
    with Path(os.environ["PAUSES"]).open("a", buffering=1) as file:
        file.write(f"{kind} {beat_s} {beat_s}\n")
        while True:
            time.sleep(BEAT_S)
            before = beat_s - worked_s
            beat_s, worked_s = time.time(), time.process_time()
            if (pause_s := beat_s - worked_s - before - LONGEST_BEAT_S) > 0:
                file.write(f"{kind} {beat_s - pause_s} {beat_s}\n")


for kind, word in {"front": "shoal.front", "client": "--multiprocessing-fork"}.items():
    if word in sys.orig_argv:
        threading.Thread(target=watch, args=(kind,), daemon=True).start()
