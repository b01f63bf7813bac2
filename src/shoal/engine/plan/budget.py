"""The one budget: the capacity that dispatchers say is spare, and who gets it.

Each kind of work may fill the fleet up to its own ceiling. It gets what it has lately spent, and its engine's
share of what is left below that ceiling. So work with a higher ceiling pushes the others out:

    Replies        have no ceiling.
    Drafts         shorten only as replies fill the fleet, down to none. One that is kept costs no row.
    Short prompts  may make work queue.
    Long prompts   fill more of it as they wait. So only a burst is spread out.
    Batch work     stays low while anybody chats.
"""

import math
from collections.abc import Collection
from statistics import fmean
from typing import NamedTuple

import numpy as np

from shoal.engine.chat import Kind
from shoal.engine.plan.crowd import Crowd
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.rules import FELT_S, PAUSE_DECODES, REMEMBERED_S, Rules
from shoal.wire.chat_messages import Load


class Usage(NamedTuple):
    chats: int = 0  # Without batch work.
    replies: int = 0  # Those of them whose prompts are read.
    reply_bundles: int = 0  # So far,
    reply_bundles_s: float = 0.0  # and their time, away and inside.
    idle_decode_s: float = 0.0
    busy: float = 0.0  # The share of its processors' time that the engine uses.
    rows_a_bundle: float = 1.0  # Of replies, lately.
    wait_s: float = 0.0  # For a prompt that came now.


class Allowance:
    """A pace, so that a long prompt reaches each layer evenly and not as one lump, and a limit in flight."""

    def __init__(self, rules: Rules) -> None:
        self.tokens_per_s = self.most_flying_tokens = 0.0
        self.spent_per_s = 0.0  # Lately.
        self._rules = rules
        self._spent_tokens = 0  # Since the last review.
        self._owed_tokens, self._spent_at = 0.0, -math.inf  # As of its last pass. Below 0, it has saved some.

    def opens_at(self, flying_tokens: float) -> float:
        """When the next pass may start, if nothing settles before."""
        if flying_tokens >= self.most_flying_tokens:
            return math.inf
        return self._spent_at + self._owed_tokens / self.tokens_per_s

    def spend(self, tokens: int, now: float) -> None:
        self._spent_tokens += tokens
        if self.tokens_per_s:
            # It may save up for two passes, or for the time that a timer may be late.
            most_saved = max(2 * self._rules.chunk_tokens, self._rules.prefill_budget_s * self.tokens_per_s)
            owed = self._owed_tokens - (now - self._spent_at) * self.tokens_per_s
            self._owed_tokens, self._spent_at = min(max(owed, -most_saved), 0.0) + tokens, now

    def review(self, weight: float, elapsed_s: float) -> None:
        self.spent_per_s += weight * (self._spent_tokens / elapsed_s - self.spent_per_s)
        self._spent_tokens = 0


class Budget:
    def __init__(self, rules: Rules) -> None:
        self.engines = 1  # Those that share the fleet.
        self.fleet = FleetUnits()
        self.allowances = {kind: Allowance(rules) for kind in Kind}
        self.owed_batch_tokens = 0.0  # What is left of its share of replies' tokens.
        self.most_saved_tokens = 0.0  # That is at most a pass, and so many more while a large line saves up.
        self.replies_per_s = 0.0  # Their passes.
        self.replies_share = 1.0  # Of the rows that all engines have lately sent.
        self.drafts_a_pass = float(rules.most_drafts)
        self.slowdown = 0.0  # Its replies' time at a layer, over an idle fleet's. 0 without replies.
        self.load = 0.0  # The fleet's, by its reports or by all engines' replies.
        self._held_reviews = 0  # Through so many in a row, prompts have waited for it here,
        self.held_s = 0.0  # and each for about so long, at the engines that hold any.
        self._rules = rules
        self._was_free = True
        self._usage = Usage()
        self._owed_batch_per_s = 0.0
        self._is_beside_replies = False  # At any engine.
        self._drafts_load = 0.0
        self._crowd = Crowd(rules)

    @property
    def is_holding(self) -> bool:
        return self._held_reviews > 0

    @property
    def spent_per_s(self) -> float:
        return sum(allowance.spent_per_s for allowance in self.allowances.values())

    @property
    def short_prompt_tokens(self) -> int:
        """Most of a crowd's prompts would pass as short, and slow those who are reading."""
        tokens = self._rules.short_prompt_tokens
        return min(tokens, self._rules.crowd_prompt_tokens) if self._crowd.is_here else tokens

    def may_be_quick(self, tokens: int, flying_tokens: int) -> bool:
        """Whether a prompt may go as a reply, beside so many tokens that do. It then takes half as long."""
        rules, fleet, usage = self._rules, self.fleet, self._usage
        return (
            tokens <= rules.quick_prompt_tokens
            and flying_tokens <= rules.quick_of_replies * usage.replies * usage.rows_a_bundle
            and fleet.fullness <= rules.quick_fullness
            and fleet.layers * fleet.unit_s >= rules.quick_saving_s
            and not self._crowd.is_here
        )

    def on_free(self) -> None:
        """No prompt waits for it."""
        self._was_free = True

    def review(self, fleet: FleetUnits, usage: Usage, others: Collection[Load], elapsed_s: float) -> None:
        self._held_reviews = 0 if self._was_free else self._held_reviews + 1
        self.fleet, self._was_free = fleet, False
        elapsed_s = max(elapsed_s, self._rules.prefill_budget_s)
        self._note_replies(usage, elapsed_s)
        self._note_owed_batch(others, elapsed_s)
        self._note_replies_share(usage, others, elapsed_s)
        # A slow layer makes every pass long, which is when drafts save most.
        self._allow_drafts(max(fleet.usual_load * self.replies_share, usage.busy), elapsed_s)
        if fleet.unit_s and fleet.tokens_per_s:
            self._allow_tokens(self._spare(usage, others, elapsed_s), elapsed_s)
        else:
            self.allowances = {kind: Allowance(self._rules) for kind in Kind}

    def _note_replies(self, usage: Usage, elapsed_s: float) -> None:
        last, self._usage, layers = self._usage, usage, self.fleet.layers
        bundles = usage.reply_bundles - last.reply_bundles
        bundles_s = usage.reply_bundles_s - last.reply_bundles_s
        self.replies_per_s = bundles / layers / elapsed_s if layers else 0.0
        if bundles and usage.idle_decode_s:
            idle_decode_s = max(usage.idle_decode_s, self._rules.least_idle_decode_s)
            slowdown = min(layers * bundles_s / bundles / idle_decode_s, PAUSE_DECODES)
            self.slowdown += (slowdown - self.slowdown) / 2
        elif usage.replies:  # They stand still, as for a slice, and so tell nothing of the load.
            self.slowdown += (1 - self.slowdown) * elapsed_s / (elapsed_s + 2 * FELT_S)
        else:
            self.slowdown = 0.0

    def _note_owed_batch(self, others: Collection[Load], elapsed_s: float) -> None:
        """The engines that have batch work share what all replies earn it, since theirs may have none."""
        replies_per_s = self.replies_per_s + sum(other.replies_per_s for other in others)
        sharers = 1 + sum(other.batch_chats > 0 for other in others)
        self._owed_batch_per_s = self._rules.batch_of_replies * replies_per_s / sharers
        owed_tokens = self.owed_batch_tokens + self._owed_batch_per_s * elapsed_s
        self.owed_batch_tokens = min(owed_tokens, self._rules.chunk_tokens + self.most_saved_tokens)

    def _spare(self, usage: Usage, others: Collection[Load], elapsed_s: float) -> dict[Kind, float]:
        """By what share of the fleet each kind may grow here. Below 0, it must shrink."""
        rules, waits_s = self._rules, [other.wait_s for other in others if other.is_holding]
        holding = len(waits_s)
        # A short queue may last for ever, so its length counts, and not only its age.
        wait_s = min(fmean(waits_s + [usage.wait_s] * self.is_holding or [0.0]), rules.long_waits_s[-1])
        self.held_s += min(max(wait_s - self.held_s, -elapsed_s), elapsed_s)
        # Dispatchers can't see devices that share cores with each other or the trunk. Only replies show that.
        slowdowns = [each for each in (self.slowdown, *(other.of_idle for other in others)) if each]
        slowdown = fmean(slowdowns or [0.0])
        load = self.load = max(self.fleet.load, slowdown / rules.full_slowdown)
        self._crowd.review(usage.chats, usage.replies, slowdown, elapsed_s)
        self._is_beside_replies = bool(slowdowns)
        long_ceiling, long_growth, sharers = rules.long_ceilings[-1], 1.0, 1 + holding
        if self._is_beside_replies:
            long_ceiling = float(np.interp(self.held_s, rules.long_waits_s, rules.long_ceilings))
            long_growth = rules.felt_layers / self.fleet.layers
            if self._held_reviews < 2:  # The others have had no time to say whether they want their shares.
                sharers = self.engines
        long_spare = min(long_ceiling - load, 1 - self._crowd.load, 1.0)
        batch_spare = rules.long_ceilings[-1] - load
        if usage.chats or any(other.chats for other in others):
            batch_spare = rules.batch_ceiling - max(load, usage.busy)
            batch_spare = min(batch_spare, rules.batch_growth * batch_spare)
        return {
            Kind.SHORT: (rules.short_ceiling - load) / sharers,
            Kind.LONG: min(long_spare, long_growth * max(long_spare, 0.0)) / sharers,
            Kind.BATCH: batch_spare / self.engines,
        }

    def _allow_tokens(self, spare: dict[Kind, float], elapsed_s: float) -> None:
        rules, fleet = self._rules, self.fleet
        flight_s = (fleet.layers * rules.flight_units + rules.check_units) * fleet.unit_s
        least_per_s = max(rules.long_of_replies * self.replies_per_s, rules.chunk_tokens / flight_s)
        # Replies may be slow whatever prompts do. So a queue that lasts gets more, while devices have room.
        lasting = np.interp(self.held_s, rules.long_waits_s[1:], (0.0, rules.lasting_of_replies))
        room = np.interp(fleet.devices_load, (rules.long_ceilings[0], 1.0), (1.0, 0.0))
        lasting_per_s = float(lasting * room) * self.replies_per_s
        beside_short_per_s = rules.long_share * self.allowances[Kind.SHORT].spent_per_s
        prompts_per_s = sum(self.allowances[kind].spent_per_s for kind in (Kind.SHORT, Kind.LONG))
        floors_per_s = {
            Kind.SHORT: least_per_s / rules.long_share,
            Kind.LONG: max(least_per_s, lasting_per_s, beside_short_per_s),
            Kind.BATCH: self._owed_batch_per_s or rules.batch_of_replies * prompts_per_s,
        }
        delay_s = max(fleet.delay_s, FELT_S) if self._is_beside_replies else fleet.delay_s
        for kind, allowance in self.allowances.items():
            allowance.review(-math.expm1(-elapsed_s / delay_s), elapsed_s)
            capacity_per_s = fleet.tokens_per_s
            if (
                self._is_beside_replies
            ):  # Then it is believed only as far as the fleet has been seen to carry.
                seen_per_s = self.engines * (allowance.spent_per_s + self.replies_per_s)
                capacity_per_s = min(
                    rules.most_of_seen * seen_per_s + rules.least_believed * capacity_per_s, capacity_per_s
                )
            tokens_per_s = rules.kept_share * allowance.spent_per_s + spare[kind] * capacity_per_s
            most_share = rules.short_ceiling if kind is Kind.SHORT else rules.long_ceilings[-1]
            tokens_per_s = min(tokens_per_s, most_share * fleet.tokens_per_s)
            allowance.tokens_per_s = max(tokens_per_s, floors_per_s[kind])
            allowance.most_flying_tokens = allowance.tokens_per_s * flight_s

    def _note_replies_share(self, usage: Usage, others: Collection[Load], elapsed_s: float) -> None:
        """A few rows of prompts can't be what fills a fleet. Their load outlasts a lull between them."""
        passes_per_s = self.replies_per_s + sum(other.replies_per_s for other in others)
        spent_per_s = self.spent_per_s + sum(other.spent_per_s for other in others)
        least_per_s = self._rules.least_believed * self.fleet.tokens_per_s
        rows_per_s = max(passes_per_s * usage.rows_a_bundle + spent_per_s, least_per_s, 1)
        self.replies_share = min(1 - spent_per_s / rows_per_s, self.replies_share + elapsed_s / REMEMBERED_S)

    def _allow_drafts(self, load: float, elapsed_s: float) -> None:
        """They fade and never switch off at once, since every reader would then wait for a whole pass."""
        rules, delay_s = self._rules, max(self.fleet.delay_s, FELT_S)
        if load < self._drafts_load:
            delay_s *= rules.drafts_delays
        weight = elapsed_s / (elapsed_s + delay_s)
        self._drafts_load += weight * (min(load, 1.0) - self._drafts_load)
        drafts = np.interp(self._drafts_load, rules.draft_loads, [rules.most_drafts, 2, 1, 0])
        self.drafts_a_pass = min(float(drafts), rules.most_drafts)
