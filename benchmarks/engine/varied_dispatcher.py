"""A dispatcher whose rules change in turns, for `slow_gaps.py`. A rule that it copies as it starts can't."""

import os
import time
from functools import partial

from benchmarks.engine.traced_engine import before, read_plan, turn_at
from shoal.dispatch import service
from shoal.dispatch.load import Load
from shoal.dispatch.rules import Rules
from shoal.process.role import run_role


def main():
    (folder, plan), rules = read_plan(), Rules()
    reviews = (folder / f"{os.getpid()}.strains").open("a", buffering=1)

    @before(Load, "review")
    def _(load, *arguments):
        now = time.monotonic()
        vars(rules).update(vars(Rules(**plan["dispatch_rules"][int(turn_at(now, plan))])))
        if load.queue_s:
            print(now, load.sharing, load.strain, file=reviews)

    run_role("dispatcher", partial(service.main, rules=rules))


if __name__ == "__main__":
    main()
