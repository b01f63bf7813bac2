"""Sends jobs out as calls, and sees to it that every pick is answered, by one holder or another."""

from shoal.dispatch.credit import Credit
from shoal.dispatch.device import Device
from shoal.dispatch.gather import Gatherer
from shoal.dispatch.hedging import Hedging
from shoal.dispatch.jobs import Batch, Call, Client, Item, Job, Row
from shoal.dispatch.planner import Order, Planner
from shoal.dispatch.pool import Holding
from shoal.model.experts.work import HEADER, PROOFS, SUMS
from shoal.wire import frames
from shoal.wire.row_messages import Rows, Stuck

CALL_TIMEOUT_S = 60.0
STUCK_S = 0.5

PoolKey = tuple[int, str]  # A cell and a version.


class Router:
    def __init__(self, credit: Credit, gatherer: Gatherer) -> None:
        self.planners: dict[PoolKey, Planner] = {}
        self.hedging = Hedging()
        self.backlogged: set[Planner] = set()
        self._credit, self._gatherer = credit, gatherer

    def submit(self, client: Client, request: Rows, now: float) -> None:
        job = Job(client, request)
        planner = self.planners.get(job.pool_key)
        if planner is None:
            client.send(Stuck(job.id, "", dropped=True))
            return
        layer, data = planner.pool.layer, request.rows
        for start in range(0, len(data), layer.row_bytes):
            row = Row(job, data[start : start + layer.row_bytes], layer)
            job.rows.append(row)
            planner.pool.asked += row.experts
        job.missing = len(job.rows)
        client.jobs[job.id] = job
        if planner.place(job, now):
            self.backlogged.add(planner)

    def send(self, holding: Holding, wants: int, items: list[Item], attempt: int, now: float) -> None:
        layer = holding.layer
        rows = b"".join([row.encode(picks, layer) for row, picks in items])
        self._call(Call(holding, wants, items, None, attempt), len(items), rows, now)

    def send_batch(self, holding: Holding, batch: Batch, attempt: int, now: float) -> None:
        self._call(Call(holding, PROOFS, [], batch, attempt), len(batch.pledges), batch.rows, now)

    def on_result(self, device: Device, call_id: int, sums: bytes, proofs: bytes, now: float) -> bool:
        """Returns False if the device owed no such result."""
        call = device.calls.pop(call_id, None)
        if call is None:
            self._credit.on_stray(device, call_id)
            return False
        pace = device.pace
        expected_at = call.expected_at + (pace.drift_s - call.drift_s if call.queued else 0.0)
        rows, pieces = len(call.items) if call.wants & SUMS else 0, call.pieces if call.wants & PROOFS else 0
        pace.learn(rows, pieces, call.queued, call.expected_at - call.sent_at, now - expected_at, now)
        if not device.calls:
            pace.free_at = now
        device.answered_at, device.strikes, device.benched_at = now, 0, None
        if self._gatherer.take(call, sums, proofs, now):
            call.passed_on = True
        else:
            self._pass_on(call, now)
        # The call may be kept a while for its credit, and its rows are cheaper to free now.
        call.items, call.work = [], b""
        return True

    def on_decline(self, device: Device, call_id: int, now: float) -> None:
        if call := device.calls.pop(call_id, None):
            self._credit.decline(call)
            device.strike(now)
            self._pass_on(call, now)

    def pass_on_unleased(self, device: Device, now: float) -> None:
        """Calls whose leases have ended can't be used. If they are answered, they are still credited."""
        for call in list(device.calls.values()):
            if not device.leases.honours(call.holding.lease_ids, now):
                self._pass_on(call, now)

    def give_up_old_calls(self, device: Device, now: float) -> None:
        while device.calls and (call := next(iter(device.calls.values()))).sent_at < now - CALL_TIMEOUT_S:
            del device.calls[call.id]
            self._credit.give_up(call)
            self._pass_on(call, now)

    def tick(self, due_by: float, now: float) -> None:
        """Every millisecond or so: hedges overdue calls."""
        for call in self.hedging.overdue(due_by):
            device = call.holding.device
            if device.answered_at < call.expected_at:
                device.strike(now)
        for call in self.hedging.next_hedges(now):
            self._pass_on(call, now)

    def serve_backlogs(self, now: float) -> None:
        self.backlogged = {planner for planner in self.backlogged if planner.serve(now)}

    def unpark(self, now: float) -> None:
        """Tries the picks that found no holder again."""
        for planner in self.planners.values():
            parked, planner.parked = planner.parked, []
            for order in parked:
                self._place_again(planner, order, now)

    def review(self, now: float, busy: bool = False) -> None:
        """A few times a second, with whether this process is short of CPU."""
        self.hedging.review()
        self._gatherer.give_up_old_sums(now)
        rows_per_s = sum(planner.rows_per_s for planner in self.planners.values())
        for planner in self.planners.values():
            planner.pool.frames_are_scarce = busy
            planner.review(rows_per_s, now)
        self.unpark(now)
        for planner in self.planners.values():
            for job, slice_at in planner.stuck(now - STUCK_S):
                if job.wanted and not job.stuck:
                    job.stuck = True
                    job.client.send(Stuck(job.id, planner.pool.layer.slices[slice_at].name))

    def _call(self, call: Call, count: int, rows: bytes, now: float) -> None:
        holding, wants = call.holding, call.wants
        layer, device, pace = holding.layer, holding.device, holding.pace
        pieces = call.pieces = layer.count_pieces(count, len(rows))
        work = call.work = HEADER.pack(count, pieces, layer.floor, wants) + rows
        call.id = device.last_call = (device.last_call + 1) & 0xFFFFFFFF
        call.run, call.first = self._credit.issue(device.id, pieces)
        ticket = holding.tickets.issue(call.run, call.first, pieces, work, call.is_probe)
        call.queued = pace.book(count if wants & SUMS else 0, pieces if wants & PROOFS else 0, now)
        call.sent_at = device.called_at = now
        call.expected_at, call.drift_s = pace.free_at, pace.drift_s
        device.calls[call.id] = call
        flags = frames.HEDGE if call.attempt > 1 else 0
        device.connection.send(frames.pack_call(call.id, flags, ticket, holding.packed_ids, work))
        if call.attempt:
            self.hedging.watch(call)

    def _pass_on(self, call: Call, now: float) -> None:
        if call.passed_on or (call.batch and call.batch.proved):
            return
        call.passed_on = True
        job = call.batch.pledges[0].job if call.batch else call.items[0][0].job
        if planner := self.planners.get(job.pool_key):
            self.backlogged.add(planner)
            if call.batch:
                planner.proofs.ask_again(call.batch, call, now)
            else:
                self._place_again(planner, Order(call.items, call, now), now)

    def _place_again(self, planner: Planner, order: Order, now: float) -> None:
        if items := [(row, picks & row.unsummed) for row, picks in order.items if picks & row.unsummed]:
            planner.place_again(order._replace(items=items), now)
            self.backlogged.add(planner)
