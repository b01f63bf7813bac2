"""Moves each chat's passes through the layers, and commits what comes of them.

Nothing is settled, and so released, shared or mirrored, until every result under it is checked,
and its sampler can no longer take it back.
"""

from collections.abc import Sequence
from functools import partial
from typing import Protocol

from shoal.engine.chat import Chat, Pass
from shoal.engine.drafter import Guess
from shoal.engine.drafts.multi_token import Chain, ModuleDrafter
from shoal.engine.kv.pages import Pages
from shoal.engine.plan.cadence import Cadence
from shoal.engine.plan.checks import Checks
from shoal.engine.plan.drafting import Drafting
from shoal.engine.plan.ready import Ready
from shoal.engine.remote.bundles import Bundles
from shoal.engine.remote.routes import Routes
from shoal.engine.rules import Rules
from shoal.engine.run.batch import Batch, Returns
from shoal.model.trunk.forward import PAGE_TOKENS
from shoal.text.sampler import Pick


class Events(Protocol):
    def on_checked(self, chat: Chat, now: float) -> None:
        """More of its tokens are."""

    def on_outgrown(self, chat: Chat, now: float) -> None:
        """It has no memory for its next token, and no pass."""

    def on_grammar_failed(self, chat: Chat, now: float) -> None: ...

    def on_too_late(self, chat: Chat, retry_after_s: float, now: float) -> None:
        """Its turn has come, but it could no longer end by its deadline."""

    def on_late_drafts(self) -> None:
        """There is work to plan, though no message has come."""


class Passes:
    def __init__(
        self, rules: Rules, routes: Routes, pages: Pages, cadence: Cadence, drafting: Drafting, events: Events
    ) -> None:
        self.ready = Ready(rules)
        self.bundles = Bundles(routes, self, self.ready.add)
        self._module = ModuleDrafter(routes, self.bundles, self.ready.add)
        self.moved: set[Chat] = set()  # Their prompts have, so admission may be able to send more.
        self.checks = Checks(rules)
        self._returns = Returns(rules.turn_logits)
        self.rollbacks = 0
        self.work_tokens = 0
        self._rules, self._pages, self._cadence = rules, pages, cadence
        self._drafting, self._events = drafting, events

    def begin(self, chat: Chat, now: float) -> None:
        """A chat is let in. Admission feeds its prompt, unless that is little enough to go as a reply."""
        settled = chat.sequence.settled
        chat.fed, chat.said_read, chat.new_tokens = settled, settled, chat.uncomputed_tokens
        is_resumed = chat.token_buffer.checked > len(chat.sequence.given)
        is_reply = chat.new_tokens <= (self._rules.chunk_tokens if is_resumed else 1)
        chat.prefill_until = settled if is_reply else min(chat.sequence.known, chat.most_tokens - 1)
        chat.feed_until = chat.prefill_until
        if not chat.request.is_batch:
            self._drafting.open(chat)
        self._reply(chat, now)

    def can_prefill(self, chat: Chat) -> bool:
        """Not while two of its passes still wait for the trunk."""
        return len(chat.passes) < 2 or chat.passes[-2].layer > 0

    def read(self, chat: Chat, is_owed: bool) -> int:
        """Starts the prompt's next pass, if it has one. Returns its tokens."""
        if chat.fed >= chat.feed_until:
            return 0
        start, end = chat.fed, min(chat.fed + self._rules.chunk_tokens, chat.feed_until)
        # A scored prompt's tokens go into the token buffer like drafts that are always right.
        chat.token_buffer.tokens += chat.sequence.given[chat.token_buffer.drafted : end + 1]
        self._start_pass(chat, end, is_owed)
        return end - start

    def stop(self, chat: Chat) -> None:
        self._cut_back(chat, chat.sequence.settled, chat.token_buffer.checked)
        self._drafting.close(chat)
        chat.drafts.is_open = False
        self.moved.discard(chat)

    def commit(self, batch: Batch, now: float) -> None:
        self.ready.costs[batch.is_urgent].learn(batch)
        layers, has_module = batch.version.layers, batch.version.trunk.multi_token
        for pass_, rows in self._returns.take_back(batch):
            if (layer := pass_.layer) >= layers:
                self._commit_end(pass_, now)
                continue
            pass_.layer, pass_.totals = layer + 1, None
            if pass_.following:
                self._let_follow(pass_.following, layer)
            if layer == 0 and not pass_.is_reply:
                self.moved.add(pass_.chat)
            if layer + 1 < layers or has_module:
                self.bundles.ask(pass_, layer, rows, now)
            elif pass_.scored:
                # The last layer's experts feed nothing but the logits.
                row_bytes = len(rows) // (pass_.end - pass_.start)
                self.bundles.ask(pass_, layer, rows[-row_bytes * pass_.scored :], now)
            else:
                self._finish(pass_, now)

    def sample_more(self, now: float) -> bool:
        """Once in each turn of the event loop. Returns whether any logits were waiting for that."""
        is_behind = bool(self._returns.unsampled)
        for pass_ in self._returns.next_turn():
            self._commit_end(pass_, now)
        return is_behind

    def _commit_end(self, pass_: Pass, now: float) -> None:
        if isinstance(pass_, Chain):
            self._module.commit(pass_, now)
        elif pass_.picks is None:  # Only the multi-token module has read it.
            if pass_.following:
                self._let_follow(pass_.following, pass_.layer)
            self._finish(pass_, now)
        elif pass_.picks and not pass_.lead and pass_.version.trunk.multi_token:  # That needs its picks.
            self._module.drop(pass_.chat)
            self.ready.add(pass_)
        else:
            self._commit_picks(pass_, pass_.picks, now)

    def on_checked(self, pass_: Pass, now: float) -> None:
        if pass_.finished_at is not None:
            if pass_.is_reply:
                self._cadence.lags.add(now - pass_.finished_at, now)
            self._settle(pass_.chat, now)

    def on_wrong(self, pass_: Pass, now: float) -> None:
        if isinstance(pass_, Chain):  # Its guesses are judged like any.
            return
        chat = pass_.chat
        self.rollbacks += 1
        # Its first token stays, unless that is only a draft.
        tokens = pass_.start + (pass_.start < chat.token_buffer.sampled)
        self._cut_back(chat, pass_.start, max(tokens, chat.token_buffer.checked))
        self.moved.add(chat)
        self._reply(chat, now)

    def _reply(self, chat: Chat, now: float) -> None:
        """Starts a pass for the newest token and its drafts, if that token has none."""
        token_buffer = chat.token_buffer
        if not chat.feed_until <= chat.fed < token_buffer.sampled or chat.sampled_all:
            return
        if chat.passes and self.checks.is_far_ahead(chat, self._cadence.mean_burst, now):
            return
        if not self._pages.promise(chat.sequence, token_buffer.sampled):
            if not chat.passes:
                self._events.on_outgrown(chat, now)
            return
        if chat.request.is_batch:
            chat.feed_until = token_buffer.sampled
            self.moved.add(chat)
            return
        chat.timing.decode_start = now, token_buffer.sampled
        chat.timing.usual_decode_s = self._cadence.decode_s
        if token_buffer.sampled < chat.repeats_until:
            self._draft_repeats(chat)
        elif self._drafting.is_wanted:
            chat.timing.lead_rank = self._cadence.rank_lead(chat, now)
            self._drafting.ask(
                chat, partial(self._take_guesses, chat, token_buffer.sampled), self._module, now
            )
        self._start_chain(chat)

    def _draft_repeats(self, chat: Chat) -> None:
        """What its reader has already is the best guess, and is judged like any."""
        token_buffer = chat.token_buffer
        end = min(chat.fed + self._rules.chunk_tokens, chat.repeats_until, chat.most_tokens - 1)
        if token_buffer.sampled == token_buffer.drafted < end and self._pages.promise(chat.sequence, end):
            first = chat.repeats_until - len(chat.request.repeats)
            token_buffer.tokens += chat.request.repeats[token_buffer.sampled - first : end - first]

    def _take_guesses(self, chat: Chat, position: int, guesses: Sequence[Guess]) -> None:
        token_buffer = chat.token_buffer
        if (
            not (guesses and chat.drafts.guesser and token_buffer.sampled == token_buffer.drafted == position)
            or chat.sampled_all
        ):
            return
        if chat.passes and chat.passes[-1].failed:
            return
        chain = self._drafting.cut(chat, guesses)
        if chain and self._pages.promise(chat.sequence, position + len(chain)):
            token_buffer.tokens += [guess.token for guess in chain]
            chat.drafts.chances = {at: guess.chance for at, guess in enumerate(chain, position)}
            if chat.fed == position:  # They are late, and follow the newest token through the layers.
                self._start_chain(chat)
                self._events.on_late_drafts()

    def _start_chain(self, chat: Chat) -> None:
        token_buffer = chat.token_buffer
        if chat.drafts.chances and chat.timing.lead_rank < self._drafting.split_share:
            for end in range(max(token_buffer.sampled, chat.fed + 1), token_buffer.drafted):
                self._start_pass(chat, end)
        self._start_pass(chat, token_buffer.drafted)

    def _start_pass(self, chat: Chat, end: int, is_owed: bool = False) -> None:
        self._pages.grow(chat.sequence, end)
        pass_ = Pass.of(chat, chat.fed, end, is_owed)
        if chat.passes and (previous := chat.passes[-1]).finished_at is None:
            pass_.previous, previous.following = previous, pass_
        if pass_.previous is None or pass_.previous.layer > 0:
            self.ready.add(pass_)
        chat.passes.append(pass_)
        chat.fed = end

    def _commit_picks(self, pass_: Pass, picks: list[Pick], now: float) -> None:
        chat, token_buffer = pass_.chat, pass_.chat.token_buffer
        was_drafted = False
        for pick in picks:
            was_drafted = token_buffer.append(pick, now)
            if chance := chat.drafts.chances.pop(token_buffer.sampled - 1, None):
                self._drafting.judge(chat, chance, was_drafted)
        rejected = pass_.scored - len(picks)
        if not picks:
            pass_.failed = True
            self._cut_back(chat, pass_.end, token_buffer.drafted)
        elif rejected or not was_drafted or chat.sampled_all:
            pass_.end -= rejected
            self._cut_back(chat, pass_.end, token_buffer.sampled)
            if rejected:
                self.bundles.keep(pass_, rejected)
            if pass_.is_reply and pass_.start + 1 >= chat.repeats_until:
                self._end_decode(chat, now)
        elif pass_.following:
            self._let_follow(pass_.following, pass_.layer)
        if pass_.lead:
            self._module.leads[chat] = pass_.lead
        self._reply(chat, now)
        self._finish(pass_, now)

    def _end_decode(self, chat: Chat, now: float) -> None:
        """The newest real token and its drafts have yielded all that they will."""
        began_at, sampled = chat.timing.decode_start
        decode_s = self._cadence.add_decode(chat, now - began_at, chat.token_buffer.sampled - sampled, now)
        if usual_s := self._cadence.decode_s:
            self._drafting.add_decode(chat, decode_s / usual_s)

    def _let_follow(self, following: Pass, layer: int) -> None:
        """The pass before it has left this layer."""
        if following.layer == layer and (following.totals is not None or layer == 0):
            self.ready.add(following)

    def _finish(self, pass_: Pass, now: float) -> None:
        pass_.finished_at, pass_.totals, pass_.lead = now, None, None
        pass_.give_back_slots()
        if following := pass_.following:
            pass_.following = following.previous = None
        if not pass_.bundles:
            self.on_checked(pass_, now)

    def _settle(self, chat: Chat, now: float) -> None:
        sequence, token_buffer, passes = chat.sequence, chat.token_buffer, chat.passes
        was_settled, was_checked = sequence.settled, token_buffer.checked
        while passes and passes[0].finished_at is not None and not passes[0].bundles:
            if passes[0].failed:
                self._events.on_grammar_failed(chat, now)
                return
            end = passes.popleft().end
            sequence.settled = max(sequence.settled, end)
            token_buffer.checked = max(token_buffer.checked, end + 1)
        self.work_tokens += sequence.settled - was_settled
        if was_settled < chat.feed_until:
            self.moved.add(chat)
        if was_settled < chat.prefill_until or was_settled // PAGE_TOKENS < sequence.settled // PAGE_TOKENS:
            self._pages.prefixes.publish(sequence)
        self._reply(chat, now)
        if token_buffer.checked > was_checked:
            paced = token_buffer.checked - max(was_checked, len(sequence.given), chat.repeats_until)
            if paced > 0 and not chat.request.is_batch:
                self._cadence.add_checks(chat, paced, now)
                self.checks.tokens += paced
            self._events.on_checked(chat, now)

    def _cut_back(self, chat: Chat, fed: int, tokens: int) -> None:
        """Abandons the passes from position `fed` on, and all but so many tokens."""
        while chat.passes and chat.passes[-1].start >= fed:
            pass_ = chat.passes.pop()
            pass_.abandon()
            self.bundles.cancel(pass_)
            if pass_.previous:
                pass_.previous.following = None
        chat.fed = fed
        chat.drafts.chances.clear()
        self._module.drop(chat)
        chat.token_buffer.truncate(tokens)
        chat.feed_until = max(chat.prefill_until, min(chat.feed_until, chat.token_buffer.sampled))
