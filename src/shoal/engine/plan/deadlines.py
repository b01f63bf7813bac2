"""Whether a chat that has not begun can still end by its deadline. Work for one that can't is wasted.

Only the load counts against a chat. One whose deadline an idle fleet would miss too is not refused for that.
A reply's length and a prompt's wait at the devices are only guesses, so they count only in an overload: once
the load makes chats miss their deadlines, or the fleet is full and they say so of a third of the new chats.
Those speak only for deadlines like their own, so short ones get nobody else refused.
"""

import math
from collections import deque
from typing import NamedTuple

from shoal.engine.chat import Booking, Chat
from shoal.engine.rules import FELT_S, FRESH_S, REMEMBERED_S, Rules


class Outlook(NamedTuple):
    wait_s: float  # For the prompts that are ahead of it.
    flight_s: float  # For those in flight, at the devices.
    prompt_s: float  # For its own, up to its first token.
    gap_s: float  # Between its reply's tokens,
    idle_gap_s: float  # and the same on an idle fleet.


class Deadlines:
    def __init__(self, rules: Rules) -> None:
        self._rules = rules
        self._reply_tokens = self._stops = 0.0  # Lately.
        self._ends = self._misses = self._refusals = 0.0  # The same, with a shorter memory.
        # The guesses count for deadlines up to this long, which are missed or would be if none were refused.
        self._wasted_s = 0.0
        self._doomed_s = deque([0.0] * rules.few_chats, rules.few_chats)  # As each of the latest says.
        self._caution = 1.0  # Most chats' delays have stayed within so many times their guesses.
        self._is_full = False  # When the last one came.
        self._work_tokens, self._stood_s = 0, 0.0

    def review(self, reply_tokens: int, work_tokens: int, elapsed_s: float) -> None:
        """With the replies' tokens since the last review, and all the engine's work so far."""
        self._stood_s = self._stood_s + elapsed_s if work_tokens == self._work_tokens else 0.0
        self._work_tokens = work_tokens
        rules, left = self._rules, math.exp(-elapsed_s / REMEMBERED_S)
        self._reply_tokens, self._stops = left * self._reply_tokens + reply_tokens, left * self._stops
        left = math.exp(-elapsed_s / (2 * FRESH_S))
        self._ends, self._misses, self._refusals = (
            left * self._ends,
            left * self._misses,
            left * self._refusals,
        )
        if not self._is_full:
            self._caution **= left
        is_missing = self._misses > rules.wasting_share * max(self._ends, rules.few_chats)
        is_refusing = self._refusals > rules.refusing_share * max(self._ends, rules.few_chats)
        if is_missing:
            self._wasted_s = math.inf
        elif not is_refusing:
            self._wasted_s, self._caution = 0.0, 1.0

    def on_new(self, chat: Chat, outlook: Outlook, is_full: bool, now: float) -> None:
        """Misses come a whole deadline after the overload began, and all who came meanwhile miss too."""
        rules, chat.booking = self._rules, self._guess(chat, outlook, now)
        is_doomed = self._excess_s(chat, chat.booking, rules.booked_slack / self._caution) > 0
        self._doomed_s.append(rules.similar_deadlines * _timeout_s(chat) if is_doomed else 0.0)
        self._is_full = is_full
        if is_full:
            agreed_s = sorted(self._doomed_s, reverse=True)[int(rules.wasting_share * rules.few_chats)]
            self._wasted_s = max(self._wasted_s, agreed_s)

    def on_end(self, chat: Chat, idle_prompt_s: float, idle_gap_s: float, now: float) -> None:
        """Of one that ran. If it stood still at its deadline, it met a fault and not the load."""
        is_whole = chat.sampled_all and chat.token_buffer.checked >= chat.token_buffer.sampled
        is_due = now > chat.ends_at - FELT_S and not is_whole
        self._ends += 1
        self._stops += chat.is_under_way and chat.token_buffer.sampled < chat.most_tokens and not is_due
        if not chat.waiting_for and self._stood_s < FELT_S:
            self._misses += is_due and self._has_load_made_late(chat, idle_prompt_s, idle_gap_s)
            if _timeout_s(chat) < self._wasted_s:
                self._learn(chat, is_due, now)

    def on_refused(self) -> None:
        self._refusals += 1

    def excess_s(self, chat: Chat, outlook: Outlook, share: float, now: float) -> float:
        """By how much the load would delay it beyond this share of the time that it can spare."""
        if _timeout_s(chat) < self._wasted_s:
            return self._excess_s(chat, self._guess(chat, outlook, now), share / self._caution)
        return self._excess_s(chat, _known(chat, outlook, now), share)

    def _excess_s(self, chat: Chat, booking: Booking, share: float) -> float:
        harmless_s = self._rules.harmless_delay * _timeout_s(chat)
        return booking.delay_s - max(share * booking.spare_s, harmless_s)

    def _guess(self, chat: Chat, outlook: Outlook, now: float) -> Booking:
        (delay_s, spare_s), gaps = _known(chat, outlook, now), self._expected_gaps(chat)
        if gaps * outlook.idle_gap_s < spare_s:
            spare_s -= gaps * outlook.idle_gap_s
            delay_s += gaps * max(outlook.gap_s - outlook.idle_gap_s, 0.0)
        return Booking(delay_s + outlook.flight_s, spare_s)

    def _learn(self, chat: Chat, is_due: bool, now: float) -> None:
        """Only a chat that more caution would have refused can raise it. Any that ends in time lowers it."""
        rules, (delay_s, spare_s) = self._rules, chat.booking
        is_late = spare_s - (chat.ends_at - now) > max(self._caution * delay_s, rules.lost_share * spare_s)
        if is_late and self._excess_s(chat, chat.booking, rules.booked_slack / rules.most_caution) > 0:
            self._caution = min(self._caution * (1 + rules.caution_step), rules.most_caution)
        elif not (is_late or is_due):
            self._caution = max(self._caution / (1 + rules.caution_step * rules.missed_share), 1.0)

    def _has_load_made_late(self, chat: Chat, idle_prompt_s: float, idle_gap_s: float) -> bool:
        """An idle fleet would have ended it in time, and have got as far as it did much sooner."""
        timeout_s, gaps = _timeout_s(chat), chat.token_buffer.sampled - len(chat.sequence.given)
        could_end = idle_prompt_s + self._expected_gaps(chat) * idle_gap_s < timeout_s
        lost_s = timeout_s - idle_prompt_s - gaps * idle_gap_s
        return could_end and lost_s > max(self._rules.lost_share * timeout_s, FELT_S)

    def _expected_gaps(self, chat: Chat) -> float:
        return min(chat.request.max_tokens - 1, self._reply_tokens / (self._stops + 1))


def _known(chat: Chat, outlook: Outlook, now: float) -> Booking:
    return Booking(now - chat.came_at + outlook.wait_s, _timeout_s(chat) - outlook.prompt_s)


def _timeout_s(chat: Chat) -> float:
    return chat.ends_at - chat.came_at
