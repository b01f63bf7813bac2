"""Whether this coordinator could reach the others' dispatchers, as its market would have to if it led."""

import time
from functools import partial

from shoal.cluster.state import State
from shoal.wire.cluster_map import Process
from shoal.wire.market_messages import Report
from shoal.wire.peers import PROBE_TIMEOUT_S, Dialer, Link, Security

CUT_AFTER_S = 6.8  # Of silence. The state lists a dead dispatcher as unfit sooner.


class Reachability:
    """An idle link to each of them."""

    def __init__(self, own: str, security: Security) -> None:
        self._own, self._security = own, security
        self._dialers: dict[Process, Dialer] = {}
        self._heard_s: dict[Process, float] = {}  # Or when it was first dialled.

    def cut_from(self, state: State | None) -> set[str]:
        """Asked at each heartbeat, which also keeps the links in step with the state."""
        fit = [each for each in state.map.dispatchers if each.name not in state.unfit] if state else []
        wanted = {each for each in fit if each.coordinator != self._own}
        now_s = time.monotonic()
        for process in self._dialers.keys() - wanted:
            self._dialers.pop(process).close()
        for process in wanted - self._dialers.keys():
            self._dialers[process] = Dialer(
                process.host,
                process.port,
                self._security,
                Report,
                lambda *_: None,
                on_close=partial(self._lose, process),
                timeout_s=PROBE_TIMEOUT_S,
            )
        self._heard_s = {
            process: now_s if dialer.link else self._heard_s.get(process, now_s)
            for process, dialer in self._dialers.items()
        }
        return {each.coordinator for each, heard_s in self._heard_s.items() if now_s - heard_s > CUT_AFTER_S}

    def _lose(self, process: Process, link: Link) -> None:
        self._heard_s[process] = time.monotonic() - link.silent_s
