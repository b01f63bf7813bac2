"""Keeps replies in company, where reading weights takes the time: a large model, with devices next door.

Left alone, chats drift over the layers, until each row reads the weights by itself, here and at the
devices. Each pass is still its own job, and one that is late is left behind. On a far fleet none waits.
"""

import math

from shoal.engine.chat import Pass
from shoal.engine.rules import Rules


class Group:
    def __init__(self, size: int) -> None:
        self.size = size
        self.waiting: list[Pass] = []
        self.go_by = math.inf


class Company:
    def __init__(self, rules: Rules) -> None:
        self.size = 1  # How many passes start together.
        self.is_on = False
        self.go_by = math.inf
        self._rules = rules
        self._starting = Group(1)
        self._group_of: dict[Pass, Group] = {}
        self._gathering: list[Group] = []
        self._stride_s = 0.0

    def review(self, trunk_share: float, busy: float, chats: int, stride_s: float) -> None:
        rules = self._rules
        ease = 4 if self.size > 1 else 1  # Company lowers both figures, so it ends at less than it begins.
        pays = ease * trunk_share > rules.company_trunk_share and ease * busy > rules.company_busy
        self.size = self._starting.size = max(math.ceil(chats / rules.company_groups), 1) if pays else 1
        self.is_on, self._stride_s = self.size > 1 or bool(self._gathering), stride_s
        self._group_of = {pass_: group for pass_, group in self._group_of.items() if pass_.live and pays}

    def gather(self, passes: list[Pass], now: float) -> list[Pass]:
        """Takes the passes that have become ready, and returns those that go on now."""
        going = []
        for pass_ in passes:
            group = self._group_of.pop(pass_, None) if pass_.layer else self._starting
            if group is None or group.size == 0:
                going.append(pass_)
                continue
            if not group.waiting:
                group.go_by = now + self._patience_s(pass_)
                self._gathering.append(group)
            group.waiting.append(pass_)
        for group in [group for group in self._gathering if _is_due(group, now)]:
            going += self._send_on(group)
        self.go_by = min((group.go_by for group in self._gathering), default=math.inf)
        return going

    def _patience_s(self, pass_: Pass) -> float:
        if pass_.layer == 0:
            return self._rules.company_strides * self._stride_s
        return self._stride_s / pass_.version.layers

    def _send_on(self, group: Group) -> list[Pass]:
        self._gathering.remove(group)
        group.size = 0  # Those that come later go alone.
        if group is self._starting:
            self._starting = Group(self.size)
        passes = [pass_ for pass_ in group.waiting if pass_.layer < pass_.version.layers]
        self._group_of |= dict.fromkeys(passes, Group(len(passes)))
        return group.waiting


def _is_due(group: Group, now: float) -> bool:
    return len(group.waiting) >= group.size or group.go_by <= now
