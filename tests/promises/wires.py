"""The rig's processes and connections. A connection checks the fence on every result that it carries."""

from types import SimpleNamespace

from shoal.model.experts.work import HEADER
from shoal.wire import frames, messages
from tests.promises.toys import EVERY_SLICE

LEASE_S = 6.0
TICK_S = 0.005
NEXT_DOOR_S, NEAR_S, FAR_S = 0.0002, 0.001, 0.015  # One way.


class Actor:
    """A process. While it is paused its events wait, and once it is dead they are lost."""

    def __init__(self, rig):
        self.rig, self.alive, self._waiting = rig, True, None

    def act(self, action, *arguments):
        if self._waiting is not None:
            self._waiting.append((action, arguments))
        elif self.alive:
            action(*arguments)

    def every(self, period_s, action):
        def repeat():
            action()
            self.rig.after(period_s, self.act, repeat)

        self.rig.after(period_s, self.act, repeat)

    def pause(self):
        self._waiting = self._waiting or []

    def wake(self):
        waiting, self._waiting = self._waiting or [], None
        for action, arguments in waiting:
            self.act(action, *arguments)


class Wire:
    """A device's connection: the worker's `Connection`, with `far_end` for the dispatcher's."""

    def __init__(self, station, device, listener):
        self.station, self.device, self.listener, self.rig = station, device, listener, station.rig
        self.open, self.heard = True, []
        self._calls, self._leases, self._expires_at = {}, {}, self.rig.now + LEASE_S
        self.far_end = SimpleNamespace(send=self._send_down, close=self.close)
        network = self.rig.network or device.name
        self._connect(network)
        station.wires.append(self)

    def _connect(self, network):
        self.session = self.station.dispatcher.connect(
            self.far_end, network, self.rig.now, self.device.chatter
        )

    def send(self, frame):
        if self.open and not self.device.intercept(self, frame):
            self.post(frame)

    def post(self, frame):
        self.rig.after(self.device.delay_s, self.station.act, self._arrive, frame)

    def close(self):
        if self.open:
            self.open = False
            delay_s = self.device.delay_s
            self._end_far_side()
            self.rig.after(delay_s, self.device.act, self.listener.on_close)

    def _end_far_side(self):
        self.rig.after(self.device.delay_s, self.station.act, lambda: self.session.on_close(self.rig.now))

    def told(self, kind):
        return [message for message in self.heard if isinstance(message, kind)]

    def wants(self, frame):
        return HEADER.unpack_from(self._calls[frames.unpack_result(frame)[0]][1])[3]

    def _send_down(self, frame):
        if frame[0] == frames.CALL:
            call, _, _, lease_ids, work = frames.unpack_call(frame)
            self._calls[call] = frames.unpack_lease_ids(lease_ids), work, self.station.witness.moment()
        else:
            self._note(messages.decode_to_device(frame))
        if self.open:
            self.rig.after(self.device.delay_s, self.device.act, self.device.receive, self, frame)

    def _note(self, message):
        self.heard.append(message)
        if isinstance(message, messages.Leases):
            self._leases = dict(message.leases)
        elif isinstance(message, messages.Renewal):
            if self.rig.now >= self._expires_at:
                assert not self._leases, "an expired lease was renewed"
            self._expires_at = self.rig.now + LEASE_S

    def _arrive(self, frame, answer=None):
        """A carrier sends its `answer` in place of the frame."""
        now, fenced = self.rig.now, False
        if frame[:1] == bytes([frames.RESULT]) and len(frame) >= len(frames.pack_result(0, b"", b"")):
            leases, work, called_at = self._calls.get(frames.unpack_result(frame)[0], ([None], b"", 0))
            fenced = now >= self._expires_at or not self._leases.keys() >= set(leases)
            if not fenced:
                hidden = EVERY_SLICE[self._leases[leases[0]]].hidden
                self.station.witness.on_leased_result(work, hidden, called_at)
        answers = self.station.answers
        self.session.on_frame(answer or frame, now)
        assert not fenced or self.station.answers == answers, "a result was used without a lease"
