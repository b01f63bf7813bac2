"""The black-box check's devices speak all that a worker does."""

import asyncio
from unittest.mock import Mock

from checks.links import Link
from checks.tap import Tap
from shoal.wire import frames


class Shouter(Tap):
    def forward(self, frame):
        call, sums, proofs = frames.unpack_result(frame)
        self.transmit(frames.pack_result(call, bytes(sums).upper(), proofs))


async def test_early_sums_leave_as_such_and_can_be_lied_in():
    def frames_of(*sums):
        return [*(frames.pack_early_sum(7, each) for each in sums[:-1]), frames.pack_result(7, sums[-1], b"")]

    tap, sent = Shouter(0, Mock(), (), Link(0.0)), asyncio.Queue()
    tap.open(Mock(send=sent.put_nowait), "url")
    for frame in frames_of(b"a", b"bb", b"ccc"):
        tap.send(frame)
    async with asyncio.timeout(60):
        assert [await sent.get() for _ in range(3)] == frames_of(b"A", b"BB", b"CCC")
    tap.on_close()
