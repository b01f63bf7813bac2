"""A GPU that is never trusted, and the CPU whenever that is not ready.

After a reset or a refused submit, a GPU may return old or wrong bytes with no error. So each result gets the
dispatcher's own check, with a secret of this process, before anybody sees it (journal/any-gpu.md).
"""

import logging
import queue
import secrets
import threading
import time
import weakref
from collections.abc import Callable
from functools import partial

from shoal.model.experts.expert import Compute, Slice, known_call
from shoal.model.experts.proof import Checker, SliceKeys
from shoal.worker.gpu_process import GpuFailed, GpuProcess

log = logging.getLogger(__name__)

FIRST_REST_S, LONGEST_REST_S = 1.0, 600.0


class CheckedGpu:
    """No call waits for a start or an upload. A thread of its own does those, when a call has wanted them."""

    def __init__(
        self,
        cpu: Compute,
        name: str,
        room_bytes: int,
        monotonic: Callable[[], float] = time.monotonic,
        model_ids: tuple[int, int] = (0, 0),
    ) -> None:
        self.room_bytes, self.model_ids = room_bytes, model_ids
        self.calls = 0  # That the present process has answered rightly.
        self._cpu, self._name, self._monotonic = cpu, name, monotonic
        self._secret = secrets.token_bytes(32)
        self._checkers: dict[tuple[int, int], Checker] = {}
        self._keys: weakref.WeakKeyDictionary[Slice, SliceKeys] = weakref.WeakKeyDictionary()
        self._wanted: weakref.WeakSet[Slice] = weakref.WeakSet()
        self._process: GpuProcess | None = None
        self._turn = threading.Lock()  # At the process.
        self._rests_until, self._rest_s = monotonic(), FIRST_REST_S
        self._chores: queue.SimpleQueue[Callable[[], None]] = queue.SimpleQueue()
        threading.Thread(target=self._do_chores, daemon=True).start()

    def __call__(self, slices: tuple[Slice, ...], work: bytes) -> tuple[bytes, bytes]:
        if self._turn.acquire(blocking=False):
            try:
                if self._process and all(map(self._process.holds, slices)):
                    return self._compute(self._process, slices, work)
            except GpuFailed as error:
                self._fail(str(error))
            finally:
                self._turn.release()
        if not self._is_resting():
            for held in slices:
                if held not in self._wanted:
                    self._wanted.add(held)
                    self._chores.put(partial(self._upload, weakref.ref(held)))
        return self._cpu(slices, work)

    def _compute(self, process: GpuProcess, slices: tuple[Slice, ...], work: bytes) -> tuple[bytes, bytes]:
        sums, proofs = process.compute(slices, work)
        if not self._checker(slices[0]).check(tuple(self._keys[held] for held in slices), work, sums, proofs):
            raise GpuFailed("it gave a wrong result, which was not sent")
        if not self.calls:
            log.warning("Computing with %s.", self._name)
        self.calls += 1
        return sums, proofs

    def _checker(self, held: Slice) -> Checker:
        if (shape := (held.hidden, held.intermediate)) not in self._checkers:
            self._checkers[shape] = Checker(self._secret, *shape)
        return self._checkers[shape]

    def _is_resting(self) -> bool:
        return self._monotonic() < self._rests_until

    def _fail(self, cause: str) -> None:
        """Its memory goes back at once, since a game may be what wants it."""
        if self._monotonic() > self._rests_until + LONGEST_REST_S:
            self._rest_s = FIRST_REST_S
        log.warning("The GPU failed, so the CPU computes for %.0f s at least: %s", self._rest_s, cause)
        self._rests_until = self._monotonic() + self._rest_s
        self._rest_s = min(2 * self._rest_s, LONGEST_REST_S)
        self._close()

    def _close(self) -> None:
        if self._process:
            self._process.close()
        self._process, self.calls = None, 0

    def _do_chores(self) -> None:
        while True:
            try:
                self._chores.get()()
            except Exception as error:  # Such as no memory for keys, or for a process.
                with self._turn:
                    self._fail(str(error))

    def _upload(self, reference: Callable[[], Slice | None]) -> None:
        if (held := reference()) is None:
            return
        try:
            if held not in self._keys:
                checker = self._checker(held)
                self._keys[held] = checker.load_keys(checker.make_keys(held))
                weakref.finalize(held, self._chores.put, self._free_dropped)
            if self._is_resting() or (self._process and self._process.holds(held)):
                return
            with self._turn:
                if self._is_resting():
                    return
                if not self._process:
                    self._process = GpuProcess()
                    self._process.compute(*known_call(), is_first=True)  # A driver may compile only now.
                self._process.upload(held)
        finally:
            self._wanted.discard(held)

    def _free_dropped(self) -> None:
        """A worker that rests has dropped all its slices."""
        with self._turn:
            if not list(self._keys):  # Its length may still count the slice that has just gone.
                self._close()
            elif self._process:
                self._process.free_dropped()
