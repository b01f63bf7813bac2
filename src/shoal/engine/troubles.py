"""Says in plain words when an engine is jammed, backed up or refusing, and when that is over."""

import math

from shoal.engine.rules import JAM_S, REMEMBERED_S


class Troubles:
    def __init__(self) -> None:
        self._last: dict[str, float] = {}
        self._moved_at = math.inf
        self._said_at: dict[str, float] = {}

    def review(self, metrics: dict[str, float], now: float) -> list[str]:
        """Takes the engine's metrics, and returns what is worth logging."""
        last, self._last = self._last or metrics, metrics
        running = int(metrics["chats"] - metrics["waiting_chats"])
        if not running or metrics["work_tokens_total"] > last["work_tokens_total"]:
            self._moved_at = now
        self._moved_at = min(self._moved_at, now)
        still_s, wait_s = now - self._moved_at, metrics["door_wait_seconds"]
        refusals = int(metrics["refusals_total"] - last["refusals_total"])
        troubles = {}
        if still_s > max(JAM_S, 4 * metrics["stride_seconds"]):
            troubles["jam"] = f"{running} chats have not moved for {still_s:.0f} s"
        if wait_s > REMEMBERED_S:
            troubles["backlog"] = f"{metrics['waiting_chats']:.0f} chats wait, for up to {wait_s:.0f} s"
        if refusals:
            troubles["overload"] = f"new chats are refused; a pass takes {metrics['stride_seconds']:.2f} s"
        return self._news(troubles, now)

    def _news(self, troubles: dict[str, str], now: float) -> list[str]:
        news = []
        for name, said_at in list(self._said_at.items()):
            if now - said_at >= 2 * REMEMBERED_S:
                del self._said_at[name]
                if name not in troubles:
                    news.append(f"the {name} is over")
        for name, words in troubles.items():
            if name not in self._said_at:
                self._said_at[name] = now
                news.append(f"{name}: {words}")
        return news
