"""Which guesses are worth their rows. A chain is cut where its chance of being right falls below a bar.

Rows slow every pass by about the share of it that is spent in queues, whatever is scarce, and replies have
only their share of all rows. So a draft pays if its chance exceeds both those shares of what a row yields.
The bar is higher still if a draft slows its own pass by more, or most layers are loaded. It is lower for a
reply with a short lead.
The budget limits how many drafts a pass has, however sure they are.

A drafter whose guesses turn out worse than it says is believed less. Guesses that come late follow as a
bundle of their own.
"""

import logging
import math
from collections.abc import Sequence, Sized
from typing import NamedTuple

import numpy as np

from shoal.engine.chat import Chat, GuessRecord
from shoal.engine.drafter import Drafter, Guess, Offer
from shoal.engine.drafts.multi_token import ModuleDrafter
from shoal.engine.rules import CHAT_MEMORY, DOUBT, ENGINE_MEMORY, Rules

log = logging.getLogger(__name__)


class Slope:
    """A fading least-squares fit of y to x. It is 0 until x has varied."""

    def __init__(self) -> None:
        self.mean_x = self._mean_y = self._xx = self._xy = 0.0
        self._count = 0.0

    def add(self, x: float, y: float) -> None:
        self._count = ENGINE_MEMORY * self._count + 1
        dx = x - self.mean_x
        self.mean_x += dx / self._count
        self._mean_y += (y - self._mean_y) / self._count
        self._xx = ENGINE_MEMORY * self._xx + dx * (x - self.mean_x)
        self._xy = ENGINE_MEMORY * self._xy + dx * (y - self._mean_y)

    @property
    def value(self) -> float:
        return self._xy / (self._xx + DOUBT)


class Conditions(NamedTuple):
    drafts_a_pass: float  # That the budget allows.
    of_idle: float  # A decode, over an idle fleet's.
    burst: float  # The tokens that a decode yields.
    row_share: float  # The trunk's time for a lone row, over the devices',
    batch_share: float  # and its time for a batch, as far as those are next door.
    bundles_load: float  # Of those that pay by the bundle: dispatchers, or the engine.
    fleet_load: float = 0.0  # At most layers.
    replies_share: float = 1.0  # Of the fleet's rows.


class Drafting:
    def __init__(self, rules: Rules, drafter: Drafter | None, chats: Sized) -> None:
        self.bar = rules.least_bar
        self.split_share = 0.0  # Of replies, from the shortest lead on: each of their drafts is a bundle.
        self.drafts = self.kept_drafts = 0
        self._rules, self._drafter, self._chats = rules, drafter, chats
        self._record = GuessRecord()
        self._drafts_a_pass = float(rules.most_drafts)
        self._most_chats = math.inf
        self._bundles_load = 0.0
        self._slowing = Slope()  # The share by which each draft lengthens a decode.

    @property
    def is_wanted(self) -> bool:
        return self.bar <= 1 and len(self._chats) <= self._most_chats

    @property
    def mean_drafts(self) -> float:
        """Of a decode, lately."""
        return self._slowing.mean_x

    def review(self, seen: Conditions) -> None:
        rules, self._drafts_a_pass = self._rules, seen.drafts_a_pass
        queueing = (1 - 1 / seen.of_idle) * seen.replies_share * seen.burst / (1 + self.mean_drafts)
        load = seen.fleet_load if len(self._chats) > rules.few_chats else 0.0
        bars = rules.least_bar, rules.loaded_bar, rules.loaded_bar, rules.full_bar
        least_bar = float(np.interp(load, rules.bar_loads, bars))
        self.bar = max(least_bar, queueing, self._slowing.value) if seen.drafts_a_pass else math.inf
        # Where a pass is mostly computing, other chats fill its batches better than guesses, and for free.
        # A shared trunk's batch is long too, but a draft adds little to it, and saves far devices' trips.
        self._most_chats = rules.computing_chats if seen.batch_share > rules.computing_share else math.inf
        # A chain in one bundle waits for its slowest row at every layer, even if its first draft is wrong.
        may_split = seen.row_share < rules.split_trunk_share and seen.of_idle < rules.split_slowdown
        # Splitting raises this load, so a share that followed it at once would swing.
        self._bundles_load += rules.split_gain * (seen.bundles_load - self._bundles_load)
        self.split_share = may_split * float(np.interp(self._bundles_load, rules.split_loads, (1, 0)))

    def add_decode(self, chat: Chat, of_usual: float) -> None:
        self._slowing.add(chat.drafts.count, min(of_usual, self._rules.most_drafts + 1))
        chat.drafts.count = 0

    def open(self, chat: Chat) -> None:
        """A drafter may read the whole prompt, so it hears of a chat only once drafts are wanted."""
        if self._drafter and self.is_wanted and chat.most_tokens - chat.sequence.known > 2:
            chat.drafts.is_open = True
            try:
                chat.drafts.guesser = self._drafter.open(chat.request)
            except Exception:
                log.exception("the drafter failed")

    def close(self, chat: Chat) -> None:
        guesser, chat.drafts.guesser = chat.drafts.guesser, None
        try:
            if guesser:
                guesser.close()
        except Exception:
            log.exception("the drafter failed")

    def ask(self, chat: Chat, offer: Offer, module: ModuleDrafter, now: float) -> None:
        """The model's own module goes before any other drafter."""
        if not chat.drafts.is_open:
            self.open(chat)
        chat.drafts.allowance = chat.drafts.allowance % 1 + self._drafts_a_pass
        most = _most_drafts(chat)
        chat.drafts.record.fade(CHAT_MEMORY)
        self._record.fade(ENGINE_MEMORY)
        bar = self._bar(chat) / self._trust(chat)
        if chat.drafts.guesser and most > 0 and bar <= 1:
            try:
                if not module.guess(chat, most, bar, offer, now):
                    chat.drafts.guesser.guess(chat.token_buffer.tokens, most, bar, offer)
            except Exception:
                log.exception("the drafter failed")
                self.close(chat)

    def cut(self, chat: Chat, guesses: Sequence[Guess]) -> list[Guess]:
        """The start of the chain that is likely enough, by the drafter's chances and by its record."""
        trust, bar = self._trust(chat), self._bar(chat)
        chain: list[Guess] = []
        all_right = 1.0
        for token, chance in guesses[: _most_drafts(chat)]:
            all_right *= trust * chance
            if not (0 <= token < chat.version.shape.vocab and 0 < chance <= 1 and all_right >= bar):
                break
            chain.append(Guess(int(token), chance))
        self.drafts += len(chain)
        chat.drafts.count = len(chain)
        return chain

    def judge(self, chat: Chat, chance: float, kept: bool) -> None:
        self.kept_drafts += kept
        for record in chat.drafts.record, self._record:
            record.kept += kept
            record.expected += chance

    def _bar(self, chat: Chat) -> float:
        rules, (low, high) = self._rules, self._rules.favoured_ranks
        favour = min(max((high - chat.timing.lead_rank) / (high - low), 0.0), 1.0)
        return max(
            math.pow(self.bar, 1 + favour * (rules.favoured_power - 1)), rules.least_bar, self._slowing.value
        )

    def _trust(self, chat: Chat) -> float:
        return chat.drafts.record.trust(self._record.trust(1.0, DOUBT), DOUBT)


def _most_drafts(chat: Chat) -> int:
    return min(int(chat.drafts.allowance), chat.most_tokens - chat.token_buffer.sampled - 1)
