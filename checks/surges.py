"""Faults in which nothing breaks: a herd at one front, and a rolling restart under long prompts."""

import random
import subprocess
import time
from collections.abc import Callable
from functools import cached_property

from checks.coordinator import Coordinator
from checks.harms import announce, restart
from checks.network import Host
from checks.records import Fault, Journal, now_ms

HERD_HOSTS = range(4, 8)
HERD_S, ROLLING_S = 40, 130  # About how long each lasts.
READING_S, REST_S = 5.0, 5.0

Recorder = Callable[[Host, list[str]], subprocess.Popen[bytes]]  # It ends once its input does.


class Surges:
    def __init__(
        self,
        coordinators: list[Coordinator],
        journal: Journal,
        seed: int,
        record: Recorder,
        await_store: Callable[[], None],
    ) -> None:
        self._coordinators, self._journal = coordinators, journal
        self._record, self._await_store = record, await_store
        self._rng = random.Random(f"{seed} surges")

    @cached_property
    def _hosts(self) -> list[Host]:
        return [Host(number) for number in HERD_HOSTS]

    def send_herd(self, chats: int, left_s: float) -> None:
        if left_s > HERD_S:
            victim, began = self._rng.choice(self._coordinators), now_ms()
            what = announce(f"a herd of {chats}: {victim.name}")
            options = [victim.url, f"--herd={chats // len(self._hosts)}"]
            _finish([self._record(host, options) for host in self._hosts])
            self._journal.add(Fault(what, [], began, now_ms(), hit={victim.url: ["herd"]}))
        time.sleep(min(REST_S, left_s))

    def restart_in_turn(self, left_s: float) -> None:
        if left_s > ROLLING_S:
            what = announce("restart each in turn, under long prompts")
            recorder = self._record(self._hosts[0], [each.url for each in self._coordinators])
            time.sleep(READING_S)
            for each in self._rng.sample(self._coordinators, len(self._coordinators)):
                self._await_store()
                restart(each, what, self._journal)
            self._await_store()
            _finish([recorder])
        time.sleep(min(REST_S, left_s))


def _finish(recorders: list[subprocess.Popen[bytes]]) -> None:
    for each in recorders:
        each.communicate()
    if any(each.returncode for each in recorders):
        raise RuntimeError("a recorder failed")
