"""Finds what only the collector would free. Dispatchers and engines hardly ever run it."""

import contextlib
import gc
from collections import Counter


@contextlib.contextmanager
def no_collector():
    """Yields a function that counts, by type, the objects that have since been left in cycles."""

    def garbage():
        gc.set_debug(gc.DEBUG_SAVEALL)
        gc.collect()
        gc.set_debug(0)
        found = Counter(f"{type(each).__module__}.{type(each).__qualname__}" for each in gc.garbage)
        gc.garbage.clear()
        return found

    gc.collect()
    gc.disable()
    try:
        yield garbage
    finally:
        gc.enable()
