"""What drafts and their pacing do for a reader, in virtual time. The acceptance is emulated.

    python -m benchmarks.engine.chains --acceptance 0.7 --network-ms 15 --rule late_share=0.003

It is the real engine with a trunk that computes nothing, and a 32nd of the main job's chats and uplinks.
A layer's time is fitted to real runs: it grows with a bundle's rows, and with the fleet's fullness.
"""

import argparse
import heapq
import itertools
import json
import random
from types import SimpleNamespace

import numpy as np
from msgspec.structs import replace

from shoal.engine.drafter import Guess
from shoal.engine.engine import Engine
from shoal.engine.rules import TICK_S, Rules
from shoal.lab.scenario import LogNormal
from shoal.model.experts.packing import pack
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.trunk.arena import ORDER, Arena
from shoal.model.trunk.client import TrunkClient
from shoal.wire.chat_messages import Start, Token
from shoal.wire.cluster_map import Cell, layer_of
from shoal.wire.row_messages import CellHealth, ExpertOutput, Health, Priority, Rows, Verdict
from tests.engine.hosting import Link, step

LAYERS, RAMP_S, WARM_UP_S, WINDOW_S = 60, 90, 120, 30
PROMPT_TOKENS, REPLY_TOKENS, THINK_S = LogNormal(16, 60), LogNormal(50, 160), LogNormal(3, 10)
ROW_S, ROW_SPREAD_S, HEDGED_SHARE, HEDGE_S, PROOF_S = 0.0095, 0.003, 0.01, 0.03, (0.1, 0.45)
QUEUE_S, PROMPT_WAIT_S = 0.02, 0.02
SUM_SHARE = 20 / 110  # Of a row's bytes. The rest are proofs.
DECODE_S = LAYERS * (ROW_S + ROW_SPREAD_S)
RIGHT, WRONG = 0, 1
HIDDEN = 32
SMALLEST_CACHE = {"latent": None, "kv_heads": 1, "head_dim": 16, "draft_layers": 0}
ZEROS = pack(np.zeros(HIDDEN, np.int64))


class IdleTrunk(TrunkClient):
    """It is its own backend. A row is its token, in one byte, and the next token is always RIGHT."""

    def __init__(self, layers):
        shape = replace(DEEPSEEK_V3, layers=layers, hidden=HIDDEN, vocab=2, context=1 << 20, **SMALLEST_CACHE)
        super().__init__(shape, Arena(shape, 1 << 18), backend=self)
        self.page_bytes = self.kv_bytes_per_token = self.routed_bytes = 1

    def attach(self, number, arena):
        pass

    def run(self, orders):
        for _, stage, _, slot, rows, *_ in ORDER.iter_unpack(orders):
            if not stage:
                self.routed[slot : slot + rows] = bytes(self.tokens[slot : slot + rows].tolist())


def idle_version(layers):
    return SimpleNamespace(
        id="",
        shape=SimpleNamespace(layers=layers, draft_layers=0, hidden=HIDDEN, vocab=2, context=1 << 20),
        layers=layers,
        width=HIDDEN,
        trunk=IdleTrunk(layers),
        vocabulary=SimpleNamespace(end_tokens=lambda options: []),
        head_weight=1,
        public_tokens=lambda prompt: 0,
    )


class World:
    def __init__(self, options):
        self.options, self.now, self.rng = options, 0.0, random.Random(options.seed)
        self.rows, self.bundles, self.replies = 0, 0, []
        self.fullness = self._booked_s = self._free_at = self._decode_s = 0.0
        self._events, self._order, self._streams = [], itertools.count(), itertools.count()
        rules = Rules(
            **{name: json.loads(value) for name, value in (rule.split("=") for rule in options.rule)}
        )
        self.engine = Engine(1 << 30, rules, self if options.acceptance else None)
        self.engine.add_version(idle_version(LAYERS))
        self.engine.follow({""}, [Cell(layer, ("d",)) for layer in range(LAYERS)], 1, 0.0)
        self._dispatcher = Link(self._take_rows)
        self.engine.on_dispatcher("d", self._dispatcher)

    def after(self, delay_s, action, *arguments):
        heapq.heappush(self._events, (self.now + delay_s, next(self._order), action, arguments))

    def run(self):
        self._tick()
        for _ in range(self.options.chats):
            self.after(self.rng.uniform(1, RAMP_S), self._chat)
        while self.now < WARM_UP_S + self.options.seconds:
            self.now, _, action, arguments = heapq.heappop(self._events)
            action(*arguments)
            step(self.engine, self.now)

    def open(self, request):
        return self

    def close(self):
        pass

    def guess(self, tokens, most, bar, offer):
        acceptance = self.options.acceptance
        guesses = [Guess(RIGHT if self.rng.random() < acceptance else WRONG, acceptance) for _ in range(most)]
        if self.options.wait or not self.options.draft_decodes:
            offer(guesses)
        else:
            self.after(self.options.draft_decodes * DECODE_S, offer, guesses)

    def _tick(self):
        options = self.options
        self.fullness += (min(self._booked_s - TICK_S * self.fullness, TICK_S * (1 - self.fullness))) / 2
        self._booked_s = 0.0
        gauges = (0.0, 0.0) if options.no_gauges else (self.fullness, 0.35 + 0.55 * self.fullness)
        health = 1, ROW_S + ROW_SPREAD_S, 3 * ROW_S, options.rows_per_s, 0.0, *gauges
        self._tell(Health([CellHealth(layer, *health) for layer in range(LAYERS)]))
        self.engine.tick(self.now)
        self._decode_s = self.engine.load().decode_s
        self.after(TICK_S, self._tick)

    def _tell(self, message):
        self.engine.handle(self._dispatcher, message, self.now)

    def _take_rows(self, rows):
        if not isinstance(rows, Rows):
            return
        rng, is_reply = self.rng, rows.priority == Priority.REPLY
        self.rows += len(rows.rows) * is_reply
        self.bundles += is_reply
        extras_s = (
            rng.expovariate(1 / ROW_SPREAD_S) + HEDGE_S * (rng.random() < HEDGED_SHARE) for _ in rows.rows
        )
        proved, sample = len(rows.rows), self.options.prove_rejected
        if is_reply and sample is not None and WRONG in rows.rows[1:]:
            proved -= (len(rows.rows) - rows.rows.index(WRONG, 1)) * (1 - sample)
        work_s = (SUM_SHARE * len(rows.rows) + (1 - SUM_SHARE) * proved) / LAYERS / self.options.rows_per_s
        self._booked_s += work_s
        self._free_at = max(self._free_at, self.now) + work_s
        took_s = (
            ROW_S + self.fullness * rng.expovariate(1 / QUEUE_S) + max(extras_s) + self._free_at - self.now
        )
        took_s += self.options.network_ms / 1000 * rng.gammavariate(2, 1 / 2)
        took_s += 0 if is_reply else PROMPT_WAIT_S
        if self.options.wait and is_reply and layer_of(rows.cell) == 0:
            took_s += self.options.draft_decodes * DECODE_S  # As if the pass had waited for its drafts.
        self.after(took_s, self._tell, ExpertOutput(rows.bundle, False, ZEROS * len(rows.rows)))
        if is_reply and sample is not None and rows.rows[1:2] == bytes([RIGHT]):
            # Nobody knows that its draft is kept until the pass has crossed the other layers.
            took_s += (LAYERS - 1 - layer_of(rows.cell)) * self._decode_s / LAYERS
        self.after(took_s + rng.uniform(*PROOF_S), self._tell, Verdict(rows.bundle, True))

    def _chat(self):
        def hear(message):
            if isinstance(message, Token):
                times.append(self.now)
                if len(times) > tokens:
                    self.after(THINK_S.draw(self.rng), self._chat)

        times, tokens, stream = [self.now], REPLY_TOKENS.draw_count(self.rng), next(self._streams)
        self.replies.append(times)
        prompt = [WRONG] * PROMPT_TOKENS.draw_count(self.rng)
        start = Start(stream, b"%d" % stream, str(stream), "", prompt, 0, 0.0, 1.0, tokens, [], b"", None)
        self.engine.handle(Link(hear), start, self.now)


def report(world):
    ends = np.concatenate([times[2:] for times in world.replies])
    gaps = np.concatenate([np.diff(times[1:]) for times in world.replies])[ends > WARM_UP_S]
    windows = (ends[ends > WARM_UP_S] - WARM_UP_S) // WINDOW_S
    p99s = [np.quantile(gaps[windows == at], 0.99) for at in range(int(world.options.seconds // WINDOW_S))]
    firsts = [times[1] - times[0] for times in world.replies if times[1:] and times[1] > WARM_UP_S]
    tokens = world.engine.metrics()["tokens_total"] * LAYERS
    print(
        f"{len(gaps) / world.options.seconds:.1f} tokens/s,",
        f"gap {np.median(gaps):.2f} s, p99 {np.quantile(gaps, 0.99):.2f} s, at worst {max(p99s):.2f} s,",
        f"first token {np.median(firsts):.1f} s, p99 {np.quantile(firsts, 0.99):.1f} s,",
        f"{world.rows / tokens:.2f} rows and {world.bundles / tokens:.2f} bundles a token",
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--acceptance", type=float, default=0.7, help="0 for no drafter")
    parser.add_argument("--draft-decodes", type=float, default=0, help="how long a chain takes to draft")
    # Waiting halves the bundles, but made 6 to 10% fewer tokens than drafts that follow (journal/chains.md).
    # Try it where a bundle's cost is the limit.
    parser.add_argument("--wait", action="store_true", help="a pass waits for its drafts")
    parser.add_argument("--chats", type=int, default=156)
    parser.add_argument("--network-ms", type=float, default=0, help="what the coordinators' adds to a layer")
    parser.add_argument("--rows-per-s", type=float, default=400, help="what a layer can carry")
    parser.add_argument("--no-gauges", action="store_true", help="dispatchers don't know how full it is")
    # It gives 6 to 10% more tokens, but credit would be exact only by chance, so the product proves all.
    # Use it to price that promise on fuller uplinks (journal/drafts-under-load.md).
    parser.add_argument(
        "--prove-rejected", type=float, metavar="SHARE", help="prove drafts once kept, and so many others"
    )
    parser.add_argument("--seconds", type=float, default=180)
    parser.add_argument("--rule", action="append", default=[], metavar="NAME=VALUE")
    parser.add_argument("--seed", type=int, default=1)
    world = World(parser.parse_args())
    world.run()
    report(world)
