"""The sums that a device has sent ahead of their call's result. Nothing reads them before that has come."""

from shoal.dispatch.limits import HELD_BYTES_A_CALL_BYTE
from shoal.dispatch.tables import ITEM_BYTES
from shoal.wire import frames


class EarlySums:
    """Of one connection. Calls are answered in order, so it holds only those of one."""

    __slots__ = ("_call", "_sums")

    def __init__(self) -> None:
        self._call, self._sums = -1, list[bytes]()

    def add(self, call: int, frame: bytes, items: bytes, row_bytes: int) -> bool:
        """For a call that is owed. Returns whether the frame is free, as one that was asked for is."""
        is_free = call == self._call or not self._sums  # Or two calls could take turns for ever.
        if call != self._call:
            self._call, self._sums = call, []
        if len(self._sums) + 1 >= len(items) // ITEM_BYTES or len(frame) > HELD_BYTES_A_CALL_BYTE * row_bytes:
            return False
        self._sums.append(frame[frames.EARLY_SUM_HEADER_BYTES :])
        return is_free

    def whole(self, call: int, result: bytes) -> bytes:
        """The result as it would have been, had it come at once."""
        if call != self._call:
            return result
        _, sums, proofs = frames.unpack_result(result)
        early, self._call, self._sums = self._sums, -1, []
        return frames.pack_result(call, b"".join((*early, sums)), proofs)
