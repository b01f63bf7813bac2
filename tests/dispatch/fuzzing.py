"""Mangled frames, at a dispatcher that serves chats and at a worker's line. For a longer run:

python -m tests.dispatch.fuzzing FIRST_SEED LAST_SEED
"""

import json
import logging
import sys
from types import SimpleNamespace

from shoal.model.experts.expert import compute
from shoal.wire import frames, messages
from shoal.wire.credentials import Credentials
from shoal.worker.line import Line
from shoal.worker.receipts import Receipts
from tests.promises.lies import flip_bit
from tests.promises.rig import Rig

CREDENTIALS = Credentials("5" * 64)
HELLO = messages.encode(CREDENTIALS.hello(1, messages.Holdings(["a" * 64]), "n"))
ODD_VALUES = [
    None,
    True,
    -1,
    1 << 64,
    10**40,
    1e308,
    "",
    "\ud800",
    "x" * 100,
    [],
    [[]],
    {},
    {"type": "hello"},
]


class Stranger:
    """A connection that says just what it is given, and signs a challenge."""

    def __init__(self, rig, *said, chatter=None):
        self.heard, self.closed, self._rig = [], False, rig
        self.session = rig.station.dispatcher.connect(self, "elsewhere", rig.now, chatter)
        self.say(*said)

    @property
    def refusal(self):
        return self.heard[-1] if self.heard and isinstance(self.heard[-1], messages.Refusal) else None

    def say(self, *said):
        for frame in said:
            self.session.on_frame(frame, self._rig.now)
            if self.heard and isinstance(self.heard[-1], messages.Challenge):
                self.say(messages.encode(CREDENTIALS.sign(self._rig.station.name, self.heard.pop())))

    def send(self, frame):
        self.heard.append(messages.decode_to_device(frame))

    def close(self):
        self.closed = True


def mangle(frame, rng):
    if frame[0] == frames.CONTROL and rng.random() < 0.4:
        fields = json.loads(frame)
        return json.dumps(fields | {rng.choice([*fields, "new"]): rng.choice(ODD_VALUES)}).encode()
    return mangle_bytes(frame, rng)


def mangle_bytes(frame, rng):
    at = rng.randrange(len(frame))
    return rng.choice(
        [
            flip_bit(frame, rng.getrandbits(24)),
            flip_bit(frame, rng.randrange(8 * 16)),
            frame[:at],
            frame[:at] + rng.randbytes(rng.randint(1, 8)) + frame[at + rng.randint(0, 8) :],
            frame[:1] + rng.randbytes(rng.randrange(100)),
            frame + frame,
        ]
    )


def fuzz(seed, connections):
    """Returns how many strangers were refused. Any exception, wrong token or wrong credit is a failure."""
    rig = Rig(seed=seed)
    rng, honest, refused = rig.rng, rig.device(delay_s=0.01), 0
    calls = _record_calls(honest)
    rig.warm_up()
    for _ in range(connections // 40):
        _babbler(rig)
        rig.run(1)
        rig.chat(seed=rng.getrandbits(8))
        rig.run(0.05)
        claims = [
            frames.pack_claim(honest.claim_of(kept)) for kept in honest.wire.listener.awaiting.calls.values()
        ]
        samples = [HELLO, *claims[:3], *honest.sent[:8], *rng.choices(honest.sent, k=8)]
        for _ in range(40):
            greeting = mangle(HELLO, rng) if rng.random() < 0.3 else HELLO
            stranger = Stranger(rig, greeting, *(mangle(frame, rng) for frame in rng.choices(samples, k=5)))
            assert stranger.closed == bool(stranger.refusal)
            refused += stranger.closed
            stranger.session.on_close(rig.now)
        _fuzz_a_line(honest, calls, rng)
    rig.finish(*rig.replies)
    rig.assert_acknowledged_is_durable()
    balances = rig.balances()
    assert all(balances[device.name] <= device.right_pieces for device in rig.devices)
    assert not rig.station.barred_s(honest)
    return refused


def _babbler(rig):
    """A leased device that mangles some of its frames, so that they meet calls that are really owed."""
    device = rig.device()

    def intercept(wire, frame):
        damaged = rig.now > due and rig.rng.random() < 0.3
        wire.post(mangle(frame, rig.rng) if damaged and b"hello" not in frame else frame)
        return True

    due, device.intercept = rig.now + 1, intercept


def _record_calls(device):
    calls, receive = [], device.receive

    def record(wire, frame):
        calls.append(frame)
        receive(wire, frame)

    device.receive = record
    return calls


def _fuzz_a_line(device, heard, rng):
    host = SimpleNamespace(slice_cache=device.slice_cache, compute=lambda *call: call[2](*compute(*call[:2])))
    line = Line(host, Receipts(), lambda assignment: None)
    line.open(SimpleNamespace(send=len, close=lambda: None), messages.Heartbeat(), None)
    line.on_frame(messages.encode(messages.Welcome(5, 30)))
    leases = messages.encode(device.wire.told(messages.Leases)[-1])
    for frame in rng.choices(heard, k=200):
        line.on_frame(leases)
        line.on_frame(mangle(frame, rng))


if __name__ == "__main__":
    logging.disable()
    for number in range(int(sys.argv[1]), int(sys.argv[2]) + 1):
        print(f"seed {number}: {fuzz(number, 1000)} of 1000 strangers refused", flush=True)
