"""Gives the system back the memory that a burst has left free. glibc would keep it, for speed."""

import asyncio
import ctypes

import psutil

LOOK_S, LOOKS = 3.0, 2  # A look can take a millisecond. Memory that is used again between two stays.
SLACK_BYTES = 32 << 20  # Trimming breaks up huge pages, so it is not done for less.


class _Mallinfo(ctypes.Structure):
    _fields_ = tuple(
        (name, ctypes.c_size_t)
        for name in "arena ordblks smblks hblks hblkhd usmblks fsmblks uordblks fordblks keepcost".split()  # noqa: SIM905
    )


async def give_back_forever() -> None:
    libc, process = ctypes.CDLL(None), psutil.Process()
    if not hasattr(libc, "mallinfo2"):  # Another C library, or a glibc before 2.33.
        return
    libc.mallinfo2.restype = _Mallinfo

    def unexplained_bytes() -> int:
        memory, heap = process.memory_info(), libc.mallinfo2()
        return int(memory.rss - memory.shared - heap.uordblks - heap.hblkhd)

    least_bytes, looks = unexplained_bytes(), 0
    while True:
        await asyncio.sleep(LOOK_S)
        least_bytes = min(least_bytes, size_bytes := unexplained_bytes())
        looks = looks + 1 if size_bytes > least_bytes + SLACK_BYTES else 0
        if looks == LOOKS:
            libc.malloc_trim(0)
            least_bytes, looks = unexplained_bytes(), 0
