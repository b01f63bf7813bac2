"""Tells how many calls fall into one turn of the event loop."""

import asyncio
import contextlib
from collections import Counter


class Turns:
    def __init__(self):
        self.number, self.calls = 0, Counter()

    @property
    def most(self):
        return max(self.calls.values())

    def note(self):
        self.calls[self.number] += 1

    def noting(self, function):
        def noted(*arguments):
            self.note()
            return function(*arguments)

        return noted


@contextlib.contextmanager
def counting_turns():
    turns = Turns()

    async def count():
        while True:
            turns.number += 1
            await asyncio.sleep(0)

    counting = asyncio.create_task(count())
    try:
        yield turns
    finally:
        counting.cancel()
