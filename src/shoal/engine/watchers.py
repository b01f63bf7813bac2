"""Those that hear an engine's load: every front, and every other engine. No I/O.

So reports grow with the square of the cluster, and most say only what has changed. See journal/growth.md.
"""

import itertools

from msgspec.structs import astuple

from shoal.engine.link import Link
from shoal.wire.chat_messages import Changes, GossipMessage, Load, Watch

WHOLE_REPORTS = 4  # So many watchers get the whole load each time, in turn.
# These fields change all the time, and some watchers need them no sooner than with a whole load.
UNHURRIED_AT_FRONTS = {
    "layer_s",
    "idle_layer_s",
    "fullness",
    "dispatchers_busy",
    "busy",
    "replies_per_s",
    "pace_s",
    "spent_per_s",
}
UNHURRIED_ELSEWHERE = UNHURRIED_AT_FRONTS | {
    "waiting",
    "backlog_tokens",
    "wait_s",
    "retry_after_s",
    "work_tokens",
    "capacity_tokens_per_s",
}


class Watchers:
    def __init__(self) -> None:
        self.watches: dict[Link, Watch] = {}  # The first are the next to get a whole load.
        self._new: set[Link] = set()  # They did not get the last report, from which changes count.
        self._last = Load(0, 0, [])

    def add(self, link: Link, watch: Watch, load: Load) -> None:
        self.watches[link] = watch
        self._new.add(link)
        link.send(load)

    def remove(self, link: Link) -> None:
        self.watches.pop(link, None)
        self._new.discard(link)

    def report(self, load: Load) -> None:
        wholes, self._new = self._new, set()
        for link in list(itertools.islice(self.watches, WHOLE_REPORTS)):
            self.watches[link] = self.watches.pop(link)
            wholes.add(link)
        for_fronts = self._changes(load, UNHURRIED_AT_FRONTS)
        for_others = self._changes(load, UNHURRIED_ELSEWHERE)
        self._last = load
        for link, watch in self.watches.items():
            if link in wholes or not watch.takes_changes:
                link.send(load)
            else:
                link.send(for_fronts if watch.gossip else for_others)

    def pass_on(self, message: GossipMessage) -> None:
        for link, watch in self.watches.items():
            if watch.gossip and message.to in ("", watch.front):
                link.send(message)

    def _changes(self, load: Load, unhurried: set[str]) -> Changes:
        fields = enumerate(zip(Load.__struct_fields__, astuple(self._last), astuple(load), strict=True))
        return Changes({at: now for at, (name, was, now) in fields if now != was and name not in unhurried})
