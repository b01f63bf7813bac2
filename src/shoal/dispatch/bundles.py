"""Engines' bundles, from when their rows are loaded until they are answered, and confirmed or taken back."""

import msgspec

from shoal.dispatch import _kernels
from shoal.dispatch.load import Load, Trips
from shoal.dispatch.outbox import AnswerBatcher, Link, Outbox, Unadded
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.rules import Rules
from shoal.dispatch.tables import Move, Tables, each_pick, pack_items
from shoal.wire.peers import Message
from shoal.wire.row_messages import Rows, Stuck, Verdict


class EngineClient(Outbox):
    """An engine, for as long as its link lasts."""

    def __init__(self, link: Link) -> None:
        super().__init__(link)
        self.bundles: dict[int, Bundle] = {}  # Those that it still wants, oldest first.
        self.trips = Trips()
        # By bundle, word that it is right, held for the next write of credit and for the one under way.
        self.unwritten: dict[int, Message] = {}
        self.writing: dict[int, Message] = {}


class Bundle(msgspec.Struct, gc=False):
    client: EngineClient
    id: int
    pool: Pool
    head: int
    count: int
    arrived_at: float
    is_reply: bool
    may_run_ahead: bool
    answered: bool = False
    lacks: int | None = None  # The slice without a holder that the engine was last told of.


class Bundles:
    def __init__(self, tables: Tables, load: Load, rules: Rules) -> None:
        self.has_stuck = self.holds_verdicts = False
        self.clients: dict[Link, EngineClient] = {}
        self.replies, self.replies_s = 0, 0.0  # Those answered, and how long that took.
        self.batcher = AnswerBatcher(load, rules)
        self._tables, self._load, self._rules = tables, load, rules

    def open(self, client: EngineClient, request: Rows, pool: Pool, now: float) -> Bundle:
        tables, is_reply = self._tables, not request.priority
        count, rest = divmod(len(request.rows), pool.layer.row_bytes)
        if rest or not count or request.bundle in client.bundles:
            raise ValueError(f"bundle {request.bundle} is open already, or is not whole rows of its layer")
        head, order = tables.rows.claim(count), now
        if request.is_batch:
            order += self._rules.batch_bundle_units * pool.ranking.unit_s
        elif request.prompt_tokens:
            length = min(request.prompt_tokens / self._rules.long_prompt_tokens, 1.0)
            order += length * self._rules.long_prompt_units * pool.ranking.unit_s
        bundle = Bundle(client, request.bundle, pool, head, count, now, is_reply, request.may_run_ahead)
        data = tables.keep(head, request.rows, pool.layer.row_bytes)
        _kernels.load(tables.bound, pool.bound, head, data, order, bundle, is_reply)
        client.bundles[request.bundle] = bundle
        # If it is sent anew, the earlier verdict must not pass for its own.
        client.unwritten.pop(request.bundle, None)
        client.writing.pop(request.bundle, None)
        if is_reply:
            client.replies_owed += 1
            if pool.waiting_prompts:
                pool.passed_replies += count
        if request.sent_at:
            client.trips.recent_s.append(now - request.sent_at)
        pool.recent_bundles.append(request.rows)
        if head in pool.long_heads:
            del pool.long_heads[head]
        if request.prompt_tokens and not request.is_batch:
            if request.prompt_tokens >= self._rules.long_prompt_tokens:
                pool.long_heads[head] = None
            else:
                self._take_along(pool, count, now)
        return bundle

    def _take_along(self, pool: Pool, passing_rows: int, now: float) -> None:
        """Short prompts take long ones along, which would otherwise be passed anew at every layer."""
        rows = self._tables.rows
        pool.passed_rows += passing_rows
        while pool.long_heads:
            head = next(iter(pool.long_heads))
            oldest: Bundle | None = rows.bundle[head] if head < rows.size else None
            if oldest and oldest.pool is pool and rows.order[head] > now:
                if pool.passed_rows < (due_rows := self._rules.passing_rows * oldest.count):
                    return
                pool.passed_rows -= due_rows
                rows.order[head : head + oldest.count] = now
            del pool.long_heads[head]
        pool.passed_rows = 0

    def keep(self, bundle: Bundle, count: int) -> None:
        """Only so many of an answered bundle's rows still matter. The others' proofs go last."""
        if bundle.answered and count < bundle.count:
            rows, spare = self._tables.rows, slice(bundle.head + max(count, 0), bundle.head + bundle.count)
            _kernels.move_rows(self._tables.bound, spare.start, spare.stop - spare.start, Move.SPARED)
            rows.order[spare] = bundle.arrived_at + self._rules.long_prompt_units * bundle.pool.ranking.unit_s

    def drop(self, bundle: Bundle) -> None:
        rows, span = self._tables.rows, slice(bundle.head, bundle.head + bundle.count)
        _kernels.move_rows(self._tables.bound, bundle.head, bundle.count, Move.DROPPED)
        rows.parts[span] = rows.bundle[bundle.head] = None
        rows.is_head[bundle.head] = False
        del bundle.client.bundles[bundle.id]
        bundle.client.replies_owed -= bundle.is_reply and not bundle.answered

    def detach(self, link: Link) -> None:
        if client := self.clients.pop(link, None):
            for bundle in list(client.bundles.values()):
                self.drop(bundle)

    def take_back(self, row: int, picks: int) -> None:
        """A sum that is in use is wrong."""
        rows = self._tables.rows
        bundle: Bundle = rows.bundle[rows.head[row]]
        if bundle.answered:
            self.drop(bundle)
            bundle.client.send(Verdict(bundle.id, False))
        else:
            rows.parts[row, (picks & -picks).bit_length() - 1] = None
            rows.unsummed_rows[bundle.head] += not rows.unsummed[row]
            _kernels.move(self._tables.bound, pack_items([row], [picks]), Move.SUM_WRONG)

    def close_checked(self, now: float) -> None:
        """Ends the bundles that have a right sum for every pick that matters."""
        for bundle in _kernels.take_checked(self._tables.bound):
            del bundle.client.bundles[bundle.id]
            if bundle.answered:
                self._confirm(bundle, Verdict(bundle.id, True))
            else:
                self.answer(bundle, True, now)
        for client in self.clients.values():
            if client.held and not client.replies_owed:
                client.flush()

    def has_unwritten(self) -> bool:
        return any(client.unwritten for client in self.clients.values())

    def on_write(self) -> None:
        for client in self.clients.values():
            client.writing |= client.unwritten
            client.unwritten.clear()

    def release_verdicts(self) -> None:
        """Those that waited for the last write."""
        for client in self.clients.values():
            if client.writing:
                client.held += client.writing.values()
                client.writing.clear()
                if not client.batch:
                    client.flush()

    def _confirm(self, bundle: Bundle, word: Message) -> None:
        if self.holds_verdicts:
            bundle.client.unwritten[bundle.id] = word
        else:
            bundle.client.held.append(word)

    def tell_stuck(self, now: float) -> None:
        """Also tells when a slice that was named is held again. A slow holder that answers is a holder."""
        rows, self.has_stuck = self._tables.rows, False
        for client in self.clients.values():
            for bundle in client.bundles.values():
                if bundle.arrived_at > now - self._rules.least_timeout_s:
                    break
                ranking = bundle.pool.ranking
                if bundle.lacks is None and not ranking.lacks_holders:
                    continue
                unheld = ranking.worked_at < max(bundle.arrived_at, now - self._rules.slow_holder_s)
                if unheld.any() if bundle.lacks is None else not unheld[bundle.lacks]:
                    span = slice(bundle.head, bundle.head + bundle.count)
                    lacking = (rows.unsummed[span] | rows.unproved[span]) & rows.unchecked[span]
                    slices = rows.slices[span][each_pick(lacking, rows.width)]
                    if len(uncovered := slices[unheld[slices]]):
                        bundle.lacks = int(uncovered.min())
                        client.send(Stuck(bundle.id, bundle.pool.layer.slices[bundle.lacks].name))
                    elif bundle.lacks is not None:
                        bundle.lacks = None
                        client.send(Stuck(bundle.id, ""))
                self.has_stuck |= bundle.lacks is not None

    def answer(self, bundle: Bundle, checked: bool, now: float) -> None:
        """Each of its picks has a sum."""
        bundle.answered, client = True, bundle.client
        sums = _kernels.take_parts(self._tables.bound, bundle.head, bundle.count)
        unadded = Unadded(bundle.id, checked, sums, bundle.pool.layer.hidden)
        output = unadded if client.is_ported else unadded.added()
        if checked:
            self._confirm(bundle, output)
        else:
            client.held.append(output)
        if not bundle.is_reply:
            self.batcher.release(client, now)
            return
        self.replies += 1
        self.replies_s += now - bundle.arrived_at
        client.replies_owed -= 1
        if self._load.crowding or client.batch:
            self.batcher.join(client, bundle.pool.ranking.reply_s, now - bundle.arrived_at, now)
        else:
            client.flush()
