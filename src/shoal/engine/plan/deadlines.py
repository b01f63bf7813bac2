"""Whether a chat that has not begun can still end by its deadline. Work for one that can't is wasted.

Only the load counts against a chat. One whose deadline an idle fleet would miss too is not refused for that.
A reply's length and a prompt's wait at the devices are only guesses, so they count only once the load does
make chats miss their deadlines.
"""

import math
from typing import NamedTuple

from shoal.engine.chat import Chat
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
        self._is_wasting = False  # Replies miss their deadlines, or would if none were refused.
        self._caution = 1.0  # Delays then count so many times, since no estimate has their long tail.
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
        is_missing = self._misses > rules.wasting_share * max(self._ends, rules.few_chats)
        is_refusing = self._refusals > rules.refusing_share * max(self._ends, rules.few_chats)
        self._is_wasting = is_missing or (self._is_wasting and is_refusing)
        if not self._is_wasting:
            self._caution = 1.0

    def on_end(self, chat: Chat, idle_prompt_s: float, idle_gap_s: float, now: float) -> None:
        """Of one that ran. If it stood still at its deadline, it met a fault and not the load."""
        is_whole = chat.sampled_all and chat.token_buffer.checked >= chat.token_buffer.sampled
        is_due = now > chat.ends_at - FELT_S and not is_whole
        self._ends += 1
        self._stops += chat.is_under_way and chat.token_buffer.sampled < chat.most_tokens and not is_due
        is_faultless = not chat.waiting_for and self._stood_s < FELT_S
        if is_due and is_faultless and self._has_load_made_late(chat, idle_prompt_s, idle_gap_s):
            self._misses += 1
            self._caution = min(self._caution * (1 + self._rules.caution_step), self._rules.most_caution)
        elif not is_due:
            self._caution = max(
                self._caution / (1 + self._rules.caution_step * self._rules.missed_share), 1.0
            )

    def on_refused(self) -> None:
        self._refusals += 1

    def excess_s(self, chat: Chat, outlook: Outlook, share: float, now: float) -> float:
        """By how much the load would delay it beyond this share of the time that it can spare."""
        timeout_s = chat.ends_at - chat.came_at
        delay_s, spare_s = now - chat.came_at + outlook.wait_s, timeout_s - outlook.prompt_s
        delay_s += self._is_wasting * outlook.flight_s
        gaps = self._expected_gaps(chat)
        if self._is_wasting and gaps * outlook.idle_gap_s < spare_s:
            spare_s -= gaps * outlook.idle_gap_s
            delay_s += gaps * max(outlook.gap_s - outlook.idle_gap_s, 0.0)
        return delay_s - max(share * spare_s / self._caution, self._rules.harmless_delay * timeout_s)

    def _has_load_made_late(self, chat: Chat, idle_prompt_s: float, idle_gap_s: float) -> bool:
        """An idle fleet would have ended it in time, and have got as far as it did much sooner."""
        timeout_s, gaps = chat.ends_at - chat.came_at, chat.token_buffer.sampled - len(chat.sequence.given)
        could_end = idle_prompt_s + self._expected_gaps(chat) * idle_gap_s < timeout_s
        lost_s = timeout_s - idle_prompt_s - gaps * idle_gap_s
        return could_end and lost_s > max(self._rules.lost_share * timeout_s, FELT_S)

    def _expected_gaps(self, chat: Chat) -> float:
        return min(chat.request.max_tokens - 1, self._reply_tokens / (self._stops + 1))
