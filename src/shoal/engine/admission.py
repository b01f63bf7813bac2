"""How many more chats to take. None while rows queue, so that running chats keep moving."""

import math
from statistics import fmean

from shoal.wire.row_messages import CellHealth

# The fleet or a coordinator is overloaded when a layer takes this much longer than it need.
MOST_DELAY_S = 0.025
MOST_PROMPT_WAIT_S = 0.3
ALWAYS_ROOM_FOR = 8
# A new chat's load shows only later, so only so many may be reading their prompts at once.
STARTING_CHATS, STARTING_SHARE = 64, 0.25
MOST_MEMORY = 0.75
WEIGHT = 0.25
PATIENT_REVIEWS = 5  # A shorter overload is a hiccup.
# Once it is over, chats come back by this share a review, since their load shows only seconds later.
RECOVERY = 0.006


class Admission:
    def __init__(self) -> None:
        self.delay_s = self.prompt_wait_s = 0.0
        self._overloaded_reviews = 0
        self._most_chats = math.inf

    def observe(self, chats: int, replies: int, replies_s: float, cells: list[CellHealth]) -> None:
        """A few times a second, with the reply rows that were answered since, and the cells in use."""
        delay_s = wait_s = 0.0
        if cells:
            wait_s = fmean(cell.prompt_wait_s for cell in cells)
            if replies:
                floor_s = fmean(cell.reply_s for cell in cells)
                # A far fleet's slowest-of-eight lies well above its best case even when it idles.
                delay_s = replies_s / replies - 2 * floor_s
        self.delay_s += WEIGHT * (delay_s - self.delay_s)
        self.prompt_wait_s += WEIGHT * (wait_s - self.prompt_wait_s)
        overloaded = self.delay_s > MOST_DELAY_S or self.prompt_wait_s > MOST_PROMPT_WAIT_S
        self._overloaded_reviews = self._overloaded_reviews + 1 if overloaded else 0
        if self._overloaded_reviews > PATIENT_REVIEWS:
            self._most_chats = chats
        elif self._most_chats < 1.5 * chats + ALWAYS_ROOM_FOR:
            self._most_chats += 0.1 + RECOVERY * chats
        else:
            self._most_chats = math.inf

    def room(self, replying: int, starting: int, memory_share: float) -> int:
        if memory_share > MOST_MEMORY:
            return 0
        chats = replying + starting
        room = int(min(STARTING_CHATS + STARTING_SHARE * replying - starting, self._most_chats - chats))
        return max(room, ALWAYS_ROOM_FOR - chats, 0)
