"""Requests with deadlines, which come whatever becomes of earlier ones. It runs in scheduler.py's time.

    python -m benchmarks.engine.overload 1001 1002 --loads 1 2 4 10

Only a scenario's model and devices are used. A load is a multiple of the capacity that is reported.
Each request has a few times as long as one takes alone. A calm load follows the overload.
"""

import argparse
import json
import math
import random
from dataclasses import dataclass, field

import msgspec
import numpy as np

from benchmarks.dispatch.one_layer import WARM_UP_S
from benchmarks.engine.scheduler import read_scenario, set_up
from shoal.engine.rules import Rules
from shoal.wire.chat_messages import Failed, Start, Stop, Token

CALM_LOAD, CALM_S, RECOVERY_S, QUICK_S = 0.2, 25.0, 10.0, 1.0


@dataclass(eq=False)
class Request:
    """It is its own link."""

    player: object
    came_at: float
    tokens: int
    heard_at: list[float] = field(default_factory=list)
    refused_at: float = math.inf

    @property
    def is_done(self):
        return len(self.heard_at) == self.tokens

    def send(self, message):
        if isinstance(message, Token):
            self.heard_at.append(self.player.world.now)
        elif isinstance(message, Failed):
            self.refused_at = self.player.world.now

    def tell(self, message):
        self.player.engine.handle(self, message, self.player.world.now)
        self.player.step_at(self.player.world.now)


def ask(player, at, prompt_tokens, reply_tokens, deadline_s):
    request, prompt = Request(player, at, reply_tokens), list(random.randbytes(prompt_tokens))
    start = Start(0, random.randbytes(8), "", "", prompt, 0, 0.0, 1.0, reply_tokens, [], b"", None)
    start.timeout_s = deadline_s
    player.world.at(at, request.tell, start)
    player.world.at(at + deadline_s, request.tell, Stop(0))
    return request


def run(name, load, options):
    scenario = msgspec.structs.replace(read_scenario(name), drafts=None)
    world, _, player = set_up(scenario, Rules(), options.cpu)
    lengths = options.prompt, options.reply
    alone = ask(player, WARM_UP_S + 1, *lengths, 600.0)
    while not alone.is_done:
        world.run(max(world.now, WARM_UP_S) + 1)
    deadline_s, began = options.patience * (alone.heard_at[-1] - alone.came_at), world.now
    capacity_per_s = player.engine.load().capacity_tokens_per_s / player.layers / sum(lengths)
    counted_at, ended = began + deadline_s, began + deadline_s + options.seconds
    requests, at = [], began
    while (
        at := at + random.expovariate(capacity_per_s * (load if at < ended else CALM_LOAD))
    ) < ended + CALM_S:
        requests.append(ask(player, at, *lengths, deadline_s))
    world.run(ended + CALM_S + deadline_s)
    counted = [each for each in requests if counted_at <= each.came_at < ended]
    failed = [each for each in counted if not each.is_done]
    finished = sum(each.is_done and counted_at <= each.heard_at[-1] < ended for each in requests)
    gaps = np.concatenate([[0.0], *(np.diff(each.heard_at) for each in requests)])
    later = [each for each in requests if each.came_at > ended + RECOVERY_S]
    found = {
        "deadline_s": deadline_s,
        "finished_per_s": finished / options.seconds,
        "quick_refusals_share": np.mean([each.refused_at < each.came_at + QUICK_S for each in failed] or [1]),
        "worst_over_median_gap": gaps.max() / (np.median(gaps) or math.inf),
        "worst_gap_s": gaps.max(),
        "later_failed_share": np.mean([not each.is_done for each in later] or [0]),
    }
    return {"fleet": name, "load": load} | {key: round(float(value), 2) for key, value in found.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("scenarios", nargs="+", help="files, or seeds of the family")
    parser.add_argument("--loads", type=float, nargs="+", default=[0.5, 1, 2, 4, 10])
    parser.add_argument("--prompt", type=int, default=60, help="its tokens")
    parser.add_argument("--reply", type=int, default=20, help="its tokens")
    parser.add_argument("--patience", type=float, default=3.0, help="a deadline, over a lone request's time")
    parser.add_argument("--seconds", type=float, default=40.0, help="that are counted, after one deadline")
    parser.add_argument("--cpu", type=float, default=0.8, help="a dispatcher's costs, over those of 0.2.1")
    options = parser.parse_args()
    for name in options.scenarios:
        for load in options.loads:
            print(json.dumps(run(name, load, options)), flush=True)


if __name__ == "__main__":
    main()
