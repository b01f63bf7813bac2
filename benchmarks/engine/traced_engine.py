"""An engine that writes down when each token was sampled, checked and released, for `slow_gaps.py`."""

import json
import os
import time
from collections import defaultdict
from functools import partial
from pathlib import Path

import msgspec

from shoal.engine import service
from shoal.engine.drafts.lookup import LookupDrafter
from shoal.engine.plan.cadence import Cadence
from shoal.engine.plan.chats import Chats
from shoal.engine.plan.output import OutputStreamer
from shoal.engine.rules import Rules
from shoal.lab.guests.emulated_drafts import EmulatedDrafter
from shoal.process.role import run_role


class Trace(msgspec.Struct):
    """One reply at one engine. Times are the machine's monotonic ones."""

    engine: int = 0
    new_tokens: int = 0
    sampled: list[float] = []
    checked: list[float] = []
    released: list[float] = []
    decodes: list[tuple[float, float, int, int]] = []  # Each one's end, time, drafts and tokens.


def read_plan():
    folder = Path(os.environ["TRACES"])
    return folder, json.loads((folder / "plan.json").read_text())


def turn_at(monotonic_s, plan):
    """Which of the plan's sets of rules holds then."""
    return monotonic_s // plan["turn_s"] % len(plan["rules"])


def before(kind, name):
    def add(note):
        method = getattr(kind, name)
        setattr(kind, name, lambda *arguments: (note(*arguments), method(*arguments))[1])

    return add


def trace(save):
    """From now on, `save` gets each reply as it ends."""
    traces = defaultdict(Trace)

    @before(Chats, "on_checked")
    def _(chats, chat, now):
        checked, tokens = traces[chat].checked, chat.token_buffer
        checked += [now] * (tokens.checked - tokens.prompt_tokens - len(checked))

    @before(OutputStreamer, "_release_one")
    def _(streamer, chat, now):
        traces[chat].released.append(now)

    @before(Cadence, "add_decode")
    def _(cadence, chat, decode_s, burst, now):
        traces[chat].decodes.append((now, decode_s, chat.drafts.count, burst))

    @before(Chats, "_end")
    def _(chats, chat, now):
        if ended := traces.pop(chat, None):
            ended.engine, ended.new_tokens = os.getpid(), chat.new_tokens
            ended.sampled = chat.token_buffer.sampled_at
            save(ended)


def choose_drafter(role):
    return EmulatedDrafter(role) if role.settings.drafter else LookupDrafter()


def main():
    (folder, plan), rules = read_plan(), Rules()
    file = (folder / f"{os.getpid()}.jsonl").open("ab", buffering=0)
    trace(lambda ended: file.write(msgspec.json.encode(ended) + b"\n"))

    reviews = (folder / f"{os.getpid()}.reviews").open("a", buffering=1)

    @before(Chats, "review")
    def _(chats, *arguments):
        budget = chats.scheduler.budget
        loads = budget.fleet.devices_load, budget.fleet.dispatchers_load
        print(time.monotonic(), budget.slowdown, *loads, budget.held_s, file=reviews)
        vars(rules).update(vars(Rules(**plan["rules"][int(turn_at(time.monotonic(), plan))])))

    run_role("engine", partial(service.main, rules=rules, drafter=choose_drafter))


if __name__ == "__main__":
    main()
