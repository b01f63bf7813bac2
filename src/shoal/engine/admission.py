"""How many more chats to take. None while rows queue, so that running chats keep moving."""

from statistics import fmean

from shoal.wire.row_messages import CellHealth

# The fleet or a coordinator is overloaded when a layer takes this much longer than it need.
MOST_DELAY_S = 0.025
MOST_PROMPT_WAIT_S = 0.3
ALWAYS_ROOM_FOR = 8
# A new chat's load shows only later, so only so many may be reading their prompts at once.
STARTING_CHATS, STARTING_SHARE = 96, 0.25
MOST_MEMORY = 0.75
WEIGHT = 0.25


class Admission:
    def __init__(self) -> None:
        self.delay_s = self.prompt_wait_s = 0.0

    def observe(self, replies: int, replies_s: float, cells: list[CellHealth]) -> None:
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

    def room(self, replying: int, starting: int, memory_share: float) -> int:
        if memory_share > MOST_MEMORY:
            return 0
        overloaded = self.delay_s > MOST_DELAY_S or self.prompt_wait_s > MOST_PROMPT_WAIT_S
        room = 0 if overloaded else STARTING_CHATS + int(STARTING_SHARE * replying) - starting
        return max(room, ALWAYS_ROOM_FOR - replying - starting, 0)
