"""The main job's replies at many engines, pass by pass, through the real release buffer and choice of drafts.

    python -m benchmarks.engine.deep_pace --layer-ms 32 --rules '{"late_share": 0.003}'

A pass's time is only modelled, so this runs in seconds. It shows what `scheduler.py` can't: the p99 gap is
that of the engine with the slowest pace, and each sees only some 80 chats. All times are in seconds.
"""

import argparse
import heapq
import itertools
import json
import math
import random
from types import SimpleNamespace

import numpy as np

from shoal.engine.chat import DraftState, Timing
from shoal.engine.drafter import Guess
from shoal.engine.plan.cadence import Cadence
from shoal.engine.plan.drafting import Conditions, Drafting
from shoal.engine.plan.output import OutputStreamer
from shoal.engine.rules import TICK_S, Rules
from shoal.lab.fitted_guesses import FITS, draw_reply
from shoal.lab.load.timing import WINDOW_S
from shoal.lab.scenario import LogNormal
from shoal.wire.chat_messages import Load

LAYERS, RAMP_S, DRAFTS_A_PASS, MOST_TOKENS = 60, 60, 4.4, 450
REPLY_TOKENS, THINK_S = LogNormal(80, 400), LogNormal(10, 40)
ROW_S, SPLIT_ROW_S = 0.0027, 0.0008  # What a draft adds to a layer: in its token's bundle, and in its own.
REPLIES_SHARE = 0.3  # Of all rows.
EMPTY_SHARE = 0.6  # Of a pass's time, as the ramp begins.
PASS_SPREAD, ENGINE_SPREAD, CHECK_SPREAD = 0.04, 0.04, 0.33
TROUBLE_AT_S, JAM_S = 8, 12  # In each window.
SWELL, SWELL_S = 0.06, 47  # The whole fleet is slower and quicker in turn.


class Reply:
    """As much of a chat as those two look at."""

    repeats_until, sequence, request = 0, SimpleNamespace(given=()), SimpleNamespace(is_batch=False)
    version = SimpleNamespace(shape=SimpleNamespace(vocab=1))

    def __init__(self, world, rng):
        self.world, self.rng, self.released_at, self.checked_at = world, rng, [], -math.inf
        self.most_tokens, self.timing, self.drafts = (
            min(REPLY_TOKENS.draw_count(rng), MOST_TOKENS),
            Timing(math.inf),
            DraftState(),
        )
        self.token_buffer = SimpleNamespace(prompt_tokens=0, sampled=0, checked=0, released=0, sampled_at=[])
        self.luck = draw_reply(FITS.get(world.options.fit, ()), self.most_tokens, rng)

    @property
    def sampled_all(self):
        return self.token_buffer.sampled >= self.most_tokens

    def tell(self):
        self.released_at.append(self.world.now)


class Engine:
    def __init__(self, world, rules):
        self.world, self.slowness = world, world.rng.gauss(1, ENGINE_SPREAD)
        self.cadence, self.drafting = Cadence(rules), Drafting(rules, None, range(world.options.chats))
        self.output, self._alarm_at = OutputStreamer(self.cadence, self._end), math.inf

    def begin(self, rng):
        """Its prompt has just been read."""
        self.world.replies.append(reply := Reply(self.world, random.Random(rng.random())))
        reply.seat = rng
        self._sample(reply, 1)

    def review(self, others):
        options, cadence = self.world.options, self.cadence
        cadence.review(self.world.now, others)
        load = float(np.interp(self.world.now, (-RAMP_S, 0), (0, 1)))
        of_idle = 1 + load * (options.of_idle - 1)
        self.drafting.review(
            Conditions(
                DRAFTS_A_PASS, of_idle, cadence.mean_burst, 0.0, 0.0, load * options.busy, load, REPLIES_SHARE
            )
        )

    def _sample(self, reply, tokens):
        world, token_buffer = self.world, reply.token_buffer
        token_buffer.sampled += tokens
        token_buffer.sampled_at += [world.now] * tokens
        check_s = world.options.check_s * world.slowness * reply.rng.lognormvariate(0, CHECK_SPREAD)
        reply.checked_at = max(reply.checked_at, world.now + check_s)
        world.at(reply.checked_at, self._check, reply, tokens, check_s)
        if not reply.sampled_all:
            self._decode(reply)

    def _decode(self, reply):
        world, drafting, timing = self.world, self.drafting, reply.timing
        timing.usual_decode_s, timing.lead_rank = (
            self.cadence.decode_s,
            self.cadence.rank_lead(reply, world.now),
        )
        ahead = reply.luck[reply.token_buffer.sampled :][:3]
        draws = [each[depth] for depth, each in enumerate(ahead[: len(ahead[0])])]
        reply.drafts.allowance = DRAFTS_A_PASS
        drafts = len(drafting.cut(reply, [Guess(0, draw.chance) for draw in draws]))
        kept = next((depth for depth in range(drafts) if not draws[depth].is_right), drafts)
        is_split = timing.lead_rank < drafting.split_share
        layer_s = world.options.layer_ms / 1000 + (SPLIT_ROW_S * kept if is_split else ROW_S * drafts)
        decode_s = LAYERS * layer_s * world.slowness * self.slowness * reply.rng.gauss(1, PASS_SPREAD)
        decode_s += world.wait_s(world.now + decode_s / 2)
        if world.now > 0:
            world.passes.append((decode_s, 1 + kept, 1 + drafts, 1 + is_split * drafts))
        world.at(world.now + decode_s, self._end_decode, reply, decode_s, 1 + kept)

    def _end_decode(self, reply, decode_s, burst):
        self.cadence.add_decode(reply, decode_s, burst, self.world.now)
        self.drafting.add_decode(reply, decode_s / (self.cadence.decode_s or decode_s))
        self._sample(reply, burst)

    def _check(self, reply, tokens, check_s):
        if reply.token_buffer.checked:
            self.cadence.lags.add(check_s, self.world.now)
        reply.token_buffer.checked += tokens
        self.cadence.add_checks(reply, tokens, self.world.now)
        self.output.release(reply, self.world.now)
        self._release()

    def _release(self):
        self.output.release_due(self.world.now)
        if self.output.due_at != self._alarm_at:
            self._alarm_at = self.output.due_at
            self.world.at(self._alarm_at, self._release)

    def _end(self, reply, now):
        self.output.stop(reply)
        self.world.at(now + THINK_S.draw(reply.seat), self.begin, reply.seat)


class World:
    def __init__(self, options, rules):
        self.options, self.now, self.rng = options, -RAMP_S, random.Random(options.seed)
        self.replies, self.passes, self._events, self._order = [], [], [], itertools.count()
        self.engines = [Engine(self, rules) for _ in range(options.engines)]
        for engine in self.engines * options.chats:
            # One in five has a long prompt, which waits.
            at_s = self.rng.uniform(-RAMP_S, 0) + (self.rng.random() < 0.2) * self.rng.uniform(0, 120)
            self.at(at_s + 8, engine.begin, random.Random(self.rng.random()))
        self._review()

    def at(self, due_at, action, *arguments):
        heapq.heappush(self._events, (due_at, next(self._order), action, arguments))

    def run(self):
        while self.now < self.options.seconds:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)

    def wait_s(self, at_s):
        """At the middle layer, for a pass that comes then."""
        options, since_s = self.options, (at_s - TROUBLE_AT_S) % WINDOW_S
        if at_s < 0:
            return 0.0
        return max(options.freeze_s - since_s, 0.0) + options.jam_s * (since_s < JAM_S)

    def _review(self):
        swell = 1 + SWELL * math.sin(2 * math.pi * self.now / SWELL_S + self.options.seed)
        self.slowness = swell * float(np.interp(self.now, (-RAMP_S, 0), (EMPTY_SHARE, 1)))
        loads = [Load(1, 1, [], pace_s=engine.cadence.wanted_pace_s) for engine in self.engines]
        for at, engine in enumerate(self.engines):
            engine.review(loads[:at] + loads[at + 1 :])
        self.at(self.now + 2 * TICK_S, self._review)


def figures(world):
    replies = [reply for reply in world.replies if reply.released_at]
    ends = np.concatenate([reply.released_at[1:] for reply in replies])
    gaps = np.concatenate([np.diff(reply.released_at) for reply in replies])
    holds = [
        np.subtract(each.released_at, each.token_buffer.sampled_at[: len(each.released_at)])
        for each in replies
    ]
    decode_s, tokens, rows, bundles = np.mean(world.passes, 0)
    starts = np.arange(0, world.options.seconds, WINDOW_S)
    found = {
        "p99": [np.quantile(gaps[(ends >= at) & (ends - gaps < at + WINDOW_S)], 0.99) for at in starts],
        "p10_p50": np.quantile(gaps[ends > 0], (0.1, 0.5)),
        "p999": np.quantile(gaps[ends > 0], 0.999),
        "first_hold": np.median([hold[0] for hold in holds]),
        "hold": np.mean(np.concatenate([hold[1:] for hold in holds])[ends > 0]),
        "pass": decode_s,
        "made": decode_s / tokens,
        "rows": rows / tokens,
        "bundles": bundles / tokens,
        "tokens_per_s": np.sum(ends > 0) / world.options.seconds * LAYERS // world.options.engines,
    }
    return " ".join(f"{name} {np.round(value, 2)}" for name, value in found.items())


def read_options():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--fit", choices=[*FITS, "none"], default="strong", help="the drafter")
    parser.add_argument("--layer-ms", type=float, default=32, help="for a lone row")
    parser.add_argument("--of-idle", type=float, default=2.25, help="a pass, over an idle fleet's")
    parser.add_argument("--check-s", type=float, default=0.85, help="the median, after a pass")
    parser.add_argument("--busy", type=float, default=0.6, help="the share of a core that dispatchers use")
    parser.add_argument("--freeze-s", type=float, default=0, help="a layer stops so long, in each window")
    parser.add_argument("--jam-s", type=float, default=0, help=f"or takes so long, for {JAM_S} s")
    parser.add_argument("--engines", type=int, default=20)
    parser.add_argument("--chats", type=int, default=75, help="at each")
    parser.add_argument("--seconds", type=float, default=120)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rules", action="append", type=json.loads, metavar="JSON")
    return parser.parse_args()


def main():
    options = read_options()
    for rules in options.rules or [{}]:
        world = World(options, Rules(**rules))
        world.run()
        print(json.dumps(rules), figures(world), flush=True)


if __name__ == "__main__":
    main()
