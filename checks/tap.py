"""A layer between the real worker and its WebSocket. It delays what the worker sends, and records it all.

It reads the wire for itself. An event is written before its frame is sent, so a kill loses none.
"""

import asyncio
import json
import os
import struct
import sys
from collections.abc import Container
from typing import Any

from checks import records, work
from checks.links import Link
from checks.records import Interval, now_ms
from shoal.wire.connection import Connection
from shoal.worker.line import Line

CALL = struct.Struct("<BBHI16sQII12x")  # Kind, flags, leases, id, and the ticket as an `Interval`.
RESULT = struct.Struct("<BxxxII")  # Kind, id, size of the sums.
CLAIM = struct.Struct("<BxHI16sQII12xII")  # Kind, slices, id, the ticket, sizes of work and sums.
EARLY_SUM = struct.Struct("<BxxxI")  # Kind, id.
CALL_KIND, RESULT_KIND, CLAIM_KIND, EARLY_SUM_KIND = 1, 2, 3, 5
HEDGE_FLAG, COMPACT_FLAG = 1, 2
NONCE_BYTES, COMPACT_MAGIC = 32, b"\xff"


def note(event: records.Event) -> None:
    os.write(sys.stdout.fileno(), records.encode_line(event))


def claimed_interval(frame: bytes) -> Interval:
    run, first, pieces, authenticator = CLAIM.unpack_from(frame)[3:7]
    return run.hex(), first, pieces, authenticator


class Tap:
    """Both the worker's connection and the socket's listener. Subclasses misbehave in `forward`."""

    def __init__(self, number: int, line: Line, withheld: Container[str], link: Link) -> None:
        self.number, self.line = number, line
        self.lease_s = 0.0
        self.intervals: dict[int, Interval] = {}  # Of the calls that have no fate yet.
        self.nonces: dict[int, bytes] = {}  # Of those whose proofs may be compact.
        self._early_sums: dict[int, list[bytes]] = {}  # By call, until its result is sent.
        self._withheld, self._link = withheld, link
        self._free_at = 0.0
        self._leases: dict[int, str] = {}
        self._holdings: dict[str, Any] = {}
        self._unsent: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue()
        self._closed = self._hung_up = False

    def open(self, socket: Connection, url: str) -> None:
        self._socket, self.url = socket, url
        self._sender = asyncio.create_task(self._send_when_due())

    def send(self, frame: bytes) -> None:
        """Early sums wait for their result and join it, so that `forward` can lie in any row."""
        proof_bytes = 0
        if frame[0] == EARLY_SUM_KIND:
            self._early_sums.setdefault(EARLY_SUM.unpack_from(frame)[1], []).append(frame[EARLY_SUM.size :])
            return
        if frame[0] == RESULT_KIND:
            _, call, sums_bytes = RESULT.unpack_from(frame)
            proof_bytes = len(frame) - RESULT.size - sums_bytes
            early = b"".join(self._early_sums.get(call, []))
            frame = RESULT.pack(RESULT_KIND, call, len(early) + sums_bytes) + early + frame[RESULT.size :]
        start = max(self._free_at, asyncio.get_running_loop().time())
        self._free_at = start + proof_bytes * self._link.proof_s_per_byte
        self._unsent.put_nowait((self._free_at + self._link.delay_s, frame))

    def close(self) -> None:
        self._hung_up = True
        self._socket.close()

    def on_close(self) -> None:
        self._closed = True
        self._sender.cancel()
        note(records.Closed(now_ms(), self.number, self._hung_up))
        self.line.on_close()

    def on_frame(self, frame: bytes) -> None:
        if frame[0] != CALL_KIND:
            self._note_control(json.loads(frame))
            self.line.on_frame(frame)
            return
        _, flags, count, call, run, first, pieces, authenticator = CALL.unpack_from(frame)
        leases = struct.unpack_from(f"<{count}I", frame, CALL.size)
        self.intervals[call] = run.hex(), first, pieces, authenticator
        asked = frame[CALL.size + 4 * count :]
        if flags & COMPACT_FLAG:
            asked, self.nonces[call] = asked[:-NONCE_BYTES], asked[-NONCE_BYTES:]
        self.see(asked)
        wants, rows = work.read_wants(asked)
        names = () if wants == work.BOTH else work.name_pieces(asked)
        about = self.intervals[call], leases, wants, rows, names, bool(flags & HEDGE_FLAG)
        note(records.Called(now_ms(), self.number, call, *about))
        if any(self._leases.get(lease) in self._withheld for lease in leases):
            self.send(json.dumps({"type": "decline", "call": call}).encode())
        else:
            self.line.on_frame(frame)

    def see(self, asked: bytes) -> None:
        """A call's work."""

    def report_holdings(self) -> None:
        if self._holdings:
            self.send(json.dumps(self._holdings).encode())

    def forward(self, frame: bytes) -> None:
        self.transmit(frame)

    def transmit(self, frame: bytes, trick: str = "") -> None:
        if self._closed:
            return
        if frame[0] == RESULT_KIND:
            _, call, sums_bytes = RESULT.unpack_from(frame)
            is_compact = frame.startswith(COMPACT_MAGIC, RESULT.size + sums_bytes)
            note(records.Answered(now_ms(), self.number, call, trick, is_compact))
            rest = frame[RESULT.size :]
            for size_bytes in map(len, self._early_sums.pop(call, [])):
                self._socket.send(EARLY_SUM.pack(EARLY_SUM_KIND, call) + rest[:size_bytes])
                rest, sums_bytes = rest[size_bytes:], sums_bytes - size_bytes
            frame = RESULT.pack(RESULT_KIND, call, sums_bytes) + rest
        elif frame[0] == CLAIM_KIND:
            claim = CLAIM.unpack_from(frame)[2]
            note(records.Claimed(now_ms(), self.number, claim, claimed_interval(frame), trick))
        else:
            frame = self._censor(json.loads(frame))
        self._socket.send(frame)

    def _censor(self, message: dict[str, Any]) -> bytes:
        if message["type"] == "heartbeat":
            note(records.Beat(now_ms(), self.number))
        elif message["type"] in ("hello", "holdings"):
            holdings = message.get("holdings", message)
            self._holdings = dict(holdings)
            holdings["cached"] = [each for each in holdings["cached"] if each not in self._withheld]
        return json.dumps(message).encode()

    def _note_control(self, message: dict[str, Any]) -> None:
        at = now_ms()
        fates: dict[str, list[int]] = {}
        match message.pop("type"):
            case "welcome":
                self.lease_s = message["lease_s"]
                note(records.Welcomed(at, self.number, self.lease_s))
            case "refusal":
                note(records.Refused(at, self.number, message["reason"]))
            case "leases":
                self._leases = dict(message["leases"])
                note(records.Leased(at, self.number, list(self._leases)))
            case "renewal":
                note(records.Renewed(at, self.number))
                fates = message.get("fates") or {}
            case "fates":
                fates = message
        for fate, ids in fates.items():
            if fate != "type":
                note(records.Told(at, self.number, fate, ids))
                for call in () if fate.startswith("claims") else ids:
                    self.intervals.pop(call, None)
                    self.nonces.pop(call, None)

    async def _send_when_due(self) -> None:
        while True:
            due, frame = await self._unsent.get()
            await asyncio.sleep(due - asyncio.get_running_loop().time())
            self.forward(frame)
