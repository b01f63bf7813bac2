"""An engine's chats, from their start to their end: joining, resuming, refusing and stopping them."""

import math
from collections.abc import Callable, Collection, Mapping
from typing import Literal

from shoal.engine.chat import Chat, Kind, Recipient
from shoal.engine.drafter import Drafter
from shoal.engine.kv.mirror import Copies, FirstCopy, Holds, Mirrors, NextCopy
from shoal.engine.kv.pages import Pages
from shoal.engine.kv.sequence import Sequence
from shoal.engine.link import Link
from shoal.engine.plan.cadence import quantile
from shoal.engine.plan.output import OutputStreamer
from shoal.engine.plan.pace import Pace
from shoal.engine.plan.scheduler import Scheduler
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.remote.routes import Routes
from shoal.engine.rules import Rules
from shoal.engine.version import Version
from shoal.text.options import Options
from shoal.text.sampler import Pick
from shoal.wire.chat_messages import Failed, Load, Mirror, Queued, Start, Started, Stop


class Chats:
    def __init__(
        self, kv_bytes: int, rules: Rules, routes: Routes, drafter: Drafter | None, wake: Callable[[], None]
    ) -> None:
        self.versions: dict[str, Version] = {}
        self.by_key: dict[bytes, Chat] = {}
        self.interactive: set[Chat] = set()  # Those that are not batch work.
        self.pages = Pages(kv_bytes)
        self.mirrors = Mirrors(rules)
        self.scheduler = scheduler = Scheduler(rules, routes, self.pages, drafter, self.interactive, self)
        self.admission, self._cadence = scheduler.admission, scheduler.cadence
        self._copies = Copies(self.pages, self.versions, self.admission.first_starts)
        self.output = OutputStreamer(self._cadence, self._end)
        self.pace = Pace(rules)
        self._rules, self._wake = rules, wake
        self._listening: dict[Recipient, Chat] = {}
        self._refusals = 0
        self._copied_work_tokens = 0

    def start(self, link: Link, request: Start, now: float) -> None:
        listener = Recipient(link, request.stream)
        if chat := self.by_key.get(request.key):
            chat.ends_at = max(chat.ends_at, now + request.timeout_s)
            self._join(chat, listener, request)
            return
        version = self.versions.get(request.version)
        if version is None:
            link.send(Failed(request.stream, "version"))
            return
        if len(request.prompt) + request.max_tokens > self.pages.context(version):
            link.send(Failed(request.stream, "full"))
            return
        is_new = request.key not in self.pages.by_key
        chat = self._open(request, version, now)
        if (retry_after_s := self.admission.refusal_s(chat, now)) is not None:
            self._refusals += 1
            if is_new:
                self.pages.forget(chat.sequence)
            link.send(Failed(request.stream, "busy", retry_after_s))
            return
        self.by_key[request.key] = chat
        self.pages.prefixes.expect(chat.sequence)
        if not request.is_batch:
            self.interactive.add(chat)
        self._listen(chat, listener, request)
        if chat.sampled_all:
            self.admission.note_start(chat, len(chat.sequence.given))
            link.send(Started(request.stream, chat.cached_tokens))
            chat.tell()
            self._end(chat, now)
        else:
            self._cadence.take_over(chat, now)
            self.admission.enter(chat, now)
            chat.tell()
            if request.key in self.by_key:
                self.output.release(chat, now)

    def stop(self, link: Link, stop: Stop, now: float) -> None:
        chat = self._stop_listening(Recipient(link, stop.stream), now)
        if chat and not chat.listeners:
            self._end(chat, now)

    def set_mirror(self, link: Link, change: Mirror, now: float) -> None:
        chat = self._listening.get(Recipient(link, change.stream))
        if chat and not chat.request.is_batch:
            self.mirrors.follow(chat.sequence, change.mirror)

    def send_copies(self) -> None:
        computed = self.scheduler.passes.work_tokens - self._copied_work_tokens
        self._copied_work_tokens += computed
        token_bytes = max((version.trunk.kv_bytes_per_token for version in self.versions.values()), default=0)
        self.mirrors.send_copies(computed * token_bytes)

    def take_copy(self, link: Link, copy: FirstCopy | NextCopy, now: float) -> None:
        answer: Holds | None
        if copy.key in self.by_key:
            answer = Holds(copy.key, copy.attempt, None)
        elif isinstance(copy, FirstCopy):
            answer = self._copies.take_first(copy, now)
        else:
            answer = self._copies.take_next(copy, now)
        if answer:
            link.send(answer)

    def on_close(self, link: Link, now: float) -> None:
        self.mirrors.on_close(link)
        for listener in [listener for listener in self._listening if listener.link is link]:
            self._stop_listening(listener, now)

    def retire(self, kept: set[str], now: float) -> None:
        """A chat on another version cannot go on here."""
        for chat in [chat for chat in self.by_key.values() if chat.version.id not in kept]:
            self._fail(chat, "version", now)
        for version in self.versions.keys() - kept:
            del self.versions[version]
        self.admission.retire(kept)
        self.pages.retire(kept)

    def review(
        self, gauge: FleetUnits, busy: float, others: Collection[Load], elapsed_s: float, now: float
    ) -> None:
        missing = self.scheduler.bundles.missing_slices()
        missing |= self.admission.held_up_by(missing)
        for chat in list(self.by_key.values()):
            chat.say_progress()
            chat.say_waiting(missing.get(chat, ""))
            if chat.unheard_since is not None and now - chat.unheard_since > self._rules.unheard_s:
                self._end(chat, now)
        self.pages.expire(now - self._rules.idle_kept_s)
        self.scheduler.review(gauge, busy, others, elapsed_s, now)

    def even_out(self, others: Mapping[Link, Load], elapsed_s: float, now: float) -> None:
        """Those move that have the most tokens in hand, since a move costs the reader a whole pass."""
        moves = self.pace.review(self._cadence.decode_s, self.admission.running, others.values(), elapsed_s)
        if not moves:
            return
        successors = {
            link for link, load in others.items() if load.room and not (load.is_slow or load.lacks_memory)
        }
        if self.pace.is_leaving:
            successors = {link for link in successors if not others[link].is_starved}
        replies = [
            chat for chat in self.by_key.values() if chat.timing.released_at <= now and not chat.sampled_all
        ]
        for chat in sorted(replies, key=_urge_to_stay):
            if moves and self.mirrors.hand_over(chat.sequence, successors):
                moves -= 1
                self._fail(chat, "busy", now)

    def give_up(self, others: Mapping[Link, Load], now: float) -> None:
        """Those that one of the others could run. Their fronts then try each engine in turn."""
        for chat in list(self.by_key.values()):
            context = max(load.context.get(chat.version.id, 0) for load in others.values())
            is_computed = chat.sampled_all and chat.token_buffer.checked >= chat.token_buffer.sampled
            if chat.sequence.known < context and not is_computed:
                self.mirrors.hand_over(chat.sequence, others)
                self._fail(chat, "full", now)

    def metrics(self) -> dict[str, float]:
        unpaced_gaps_s = self._cadence.unpaced_gaps.sorted()
        budget = self.scheduler.budget
        long = budget.allowances[Kind.LONG]
        return {
            "chats": len(self.interactive),
            "waiting_chats": len(self.interactive) - self.admission.running,
            "batch_chats": len(self.by_key) - len(self.interactive),
            "refusals_total": self._refusals,
            "door_wait_seconds": self.admission.longest_wait_s,
            "fleet_load": budget.fleet.load,
            "window_tokens": long.most_flying_tokens,
            "window_share": long.tokens_per_s / (budget.fleet.tokens_per_s or math.inf),
            "reply_slowdown": budget.slowdown,
            "kv_bytes": self.pages.used_bytes,
            "kv_promised_bytes": self.pages.promised_bytes,
            "tokens_total": self.output.released_tokens,
            "work_tokens_total": self.scheduler.passes.work_tokens,
            "recomputed_tokens_total": self.admission.recomputed_tokens,
            "rollbacks_total": self.scheduler.passes.rollbacks,
            "layer_jobs_total": self.scheduler.bundles.reply_bundles,
            "layer_away_seconds_total": self.scheduler.bundles.away_s,
            "layer_inside_seconds_total": self.scheduler.bundles.inside_s,
            "drafts_total": self.scheduler.drafting.drafts,
            "drafts_kept_total": self.scheduler.drafting.kept_drafts,
            "drafts_a_pass": budget.drafts_a_pass,
            "draft_bar": min(self.scheduler.drafting.bar, 1.0),
            "stride_seconds": self._cadence.decode_s,
            "stride_lateness": self.pace.lateness,
            "release_delay_seconds": self._cadence.delay_s,
            "unpaced_gap_p50_seconds": quantile(unpaced_gaps_s, 0.5),
            "unpaced_gap_p99_seconds": quantile(unpaced_gaps_s, 0.99),
        }

    def on_checked(self, chat: Chat, now: float) -> None:
        self.output.release(chat, now)

    def on_outgrown(self, chat: Chat, now: float) -> None:
        """It waits at the head of the queue for more. Its KV stays, unless running chats need the room."""
        self.admission.leave(chat, now)
        self.admission.enter(chat, now)

    def on_grammar_failed(self, chat: Chat, now: float) -> None:
        last = chat.passes[0]
        self.output.release_all(chat, now)  # They may hold a stop string, which would end the reply first.
        cause = last.is_engines_fault, last.refusal
        chat.say(lambda stream: Failed(stream, "grammar", 0.0, *cause))
        self._end(chat, now)

    def on_too_late(self, chat: Chat, retry_after_s: float, now: float) -> None:
        self._refusals += 1
        chat.say(lambda stream: Failed(stream, "busy", retry_after_s))
        self._end(chat, now)

    def on_late_drafts(self) -> None:
        self._wake()

    def _open(self, request: Start, version: Version, now: float) -> Chat:
        """Goes on from the front's tokens or from an earlier attempt here, whichever got further."""
        sequence = self.pages.by_key.get(request.key)
        if sequence is None:
            sequence = Sequence(
                request.key, request.account, version, request.prompt, Options.unpack(request.options)
            )
        self._copies.close(sequence)
        sequence.is_batch = request.is_batch
        # Only the digest at a reply's end is ever shown, and the end is not among these.
        picks = [Pick(token, b"") for token in request.reply[:-1]]
        picks += [Pick(token, request.digest) for token in request.reply[-1:]]
        sequence.token_buffer.restore(picks, 0)
        self.pages.reuse(sequence, now)
        return Chat(request, sequence, now)

    def _join(self, chat: Chat, listener: Recipient, request: Start) -> None:
        self._listen(chat, listener, request)
        if chat.sequence.running:
            listener.link.send(Started(listener.stream, chat.cached_tokens))
        else:
            listener.link.send(Queued(listener.stream, self.admission.wait_s(chat)))
        chat.tell()

    def _listen(self, chat: Chat, listener: Recipient, request: Start) -> None:
        chat.listeners[listener] = len(request.reply)
        chat.unheard_since = None
        self._listening[listener] = chat
        if not chat.request.is_batch:
            self.mirrors.follow(chat.sequence, request.mirror)

    def _stop_listening(self, listener: Recipient, now: float) -> Chat | None:
        chat = self._listening.pop(listener, None)
        if chat:
            del chat.listeners[listener]
            if not chat.listeners:
                chat.unheard_since = now
        return chat

    def _fail(self, chat: Chat, cause: Literal["version", "busy", "full", "outgrown"], now: float) -> None:
        chat.say(lambda stream: Failed(stream, cause))
        self._end(chat, now)

    def _end(self, chat: Chat, now: float) -> None:
        del self.by_key[chat.request.key]
        self.pages.prefixes.stop_expecting(chat.sequence)
        self.interactive.discard(chat)
        for listener in chat.listeners:
            del self._listening[listener]
        self.output.stop(chat)
        self.admission.leave(chat, now)
        self.mirrors.end(chat.sequence)
        if chat.sequence.settled:
            self.pages.count_tail(chat.sequence, chat.sequence.settled)
        else:
            self.pages.forget(chat.sequence)


def _urge_to_stay(chat: Chat) -> tuple[int, float]:
    return chat.token_buffer.released - chat.token_buffer.checked, -chat.timing.released_at
