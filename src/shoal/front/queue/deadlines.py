"""How many open requests may have their deadline at one moment. No I/O and no clock.

Ending a request takes time too, and all that is for it is the time by which its error is sent early.
"""

import contextlib
from collections import Counter
from collections.abc import Iterator

from shoal.front import errors
from shoal.ingress.fair_queue import has_room

SPAN_S, ENDS_A_SPAN = 0.25, 1000  # One tenant may have half of them, and the next half of the rest.


class Deadlines:
    def __init__(self) -> None:
        self._booked = Counter[tuple[int, str | None]]()  # By span and tenant, and under None for all.

    @contextlib.contextmanager
    def booked(self, tenant: str, ends_s: float, deadline_s: float) -> Iterator[None]:
        """Takes the time to end one request between those two moments, or refuses it."""
        booked, first = self._booked, int(ends_s / SPAN_S)
        for span in range(first, max(int(deadline_s / SPAN_S), first + 1)):
            if has_room(booked[span, tenant], booked[span, None], ENDS_A_SPAN):
                break
        else:
            raise errors.overloaded(cause="More requests have their deadline at one moment than can be kept")
        keys = (span, tenant), (span, None)
        for key in keys:
            booked[key] += 1
        try:
            yield
        finally:
            for key in keys:
                booked[key] -= 1
                if not booked[key]:
                    booked.pop(key)
