"""A GPU in a child process, since a lost device can abort or hang whoever uses it."""

import contextlib
import itertools
import pickle
import queue
import subprocess
import sys
import threading
import weakref
from typing import Any

from shoal.errors import BadInput
from shoal.model.experts.slices import Slice
from shoal.model.experts.work import HEADER

COMMAND = [sys.executable, "-P", "-m", "shoal.worker.gpu_child"]
SETUP_DEADLINE_S = 60.0  # A driver may take long to start, and to compile.
CALL_DEADLINE_S = 5.0
LEAST_WEIGHTS_PER_S = 1e10  # A large call's deadline is longer by this rate.


class GpuFailed(RuntimeError):
    """Its process is then of no more use."""


class GpuProcess:
    """For one thread at a time. Each request has a deadline."""

    def __init__(self) -> None:
        self._child = subprocess.Popen(
            COMMAND,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            creationflags=getattr(subprocess, "CREATE_NO_WINDOW", 0),
        )
        self._requests: queue.SimpleQueue[object] = queue.SimpleQueue()
        self._replies: queue.SimpleQueue[object] = queue.SimpleQueue()
        # A child that is stuck in a driver may not even die, so only this thread ever waits for it.
        threading.Thread(
            target=_relay, args=(self._child, self._requests, self._replies), daemon=True
        ).start()
        self._end = weakref.finalize(self, _end, self._child, self._requests)
        self._numbers: weakref.WeakKeyDictionary[Slice, int] = weakref.WeakKeyDictionary()
        self._uploaded: set[int] = set()
        self._counter = itertools.count()

    def close(self) -> None:
        self._end()

    def describe(self) -> tuple[str, str]:
        name, kind = self._ask(SETUP_DEADLINE_S, "describe")
        return name, kind

    def model_ids(self) -> tuple[int, int]:
        vendor_id, device_id = self._ask(SETUP_DEADLINE_S, "model_ids")
        return vendor_id, device_id

    def room_bytes(self, wanted_bytes: int) -> int:
        return int(self._ask(SETUP_DEADLINE_S, "room_bytes", wanted_bytes))

    def holds(self, held: Slice) -> bool:
        return held in self._numbers

    def upload(self, held: Slice) -> None:
        self.free_dropped()
        number = next(self._counter)
        self._ask(SETUP_DEADLINE_S, "begin_slice", number, held.common_tensors())
        for gate_up, down in zip(held.gate_up, held.down, strict=True):
            self._ask(SETUP_DEADLINE_S, "add_expert", number, gate_up.tobytes(), down.tobytes())
        self._numbers[held] = number
        self._uploaded.add(number)

    def free_dropped(self) -> None:
        """Frees the slices that this process no longer has."""
        for number in self._uploaded - set(self._numbers.values()):
            self._ask(SETUP_DEADLINE_S, "drop_slice", number)
            self._uploaded.remove(number)

    def compute(
        self, slices: tuple[Slice, ...], work: bytes, *, is_first: bool = False
    ) -> tuple[bytes, bytes]:
        """As `expert.compute`, but unchecked. It uploads the slices that it lacks."""
        if not slices or len(work) < HEADER.size:
            raise BadInput("a call names no slice or has no work")
        for held in slices:
            if not self.holds(held):
                self.upload(held)
        weights = HEADER.unpack_from(work)[1] * 3 * slices[0].hidden * slices[0].intermediate
        deadline_s = (SETUP_DEADLINE_S if is_first else CALL_DEADLINE_S) + weights / LEAST_WEIGHTS_PER_S
        sums, proofs = self._ask(deadline_s, "compute", [self._numbers[held] for held in slices], work)
        return sums, proofs

    def _ask(self, deadline_s: float, method: str, *arguments: object) -> Any:
        if not self._end.alive:  # A late reply must never pass for a later request's.
            raise GpuFailed("its process ended")
        self._requests.put((method, arguments))
        try:
            reply = self._replies.get(timeout=deadline_s)
        except queue.Empty:
            reply = GpuFailed(f"it did not answer in {deadline_s:.0f} s")
        if isinstance(reply, BadInput):
            raise BadInput(str(reply))
        if isinstance(reply, Exception):
            self.close()
            raise GpuFailed(str(reply))
        return reply


def _relay(
    child: subprocess.Popen[bytes], requests: queue.SimpleQueue[object], replies: queue.SimpleQueue[object]
) -> None:
    assert child.stdin and child.stdout
    with contextlib.suppress(OSError, EOFError, pickle.UnpicklingError):
        while request := requests.get():
            pickle.dump(request, child.stdin)
            del request  # It may be a view of a slice's file.
            child.stdin.flush()
            replies.put(pickle.load(child.stdout))
    replies.put(GpuFailed("its process ended"))
    with contextlib.suppress(OSError), child:
        child.kill()


def _end(child: subprocess.Popen[bytes], requests: queue.SimpleQueue[object]) -> None:
    child.kill()
    requests.put(None)
