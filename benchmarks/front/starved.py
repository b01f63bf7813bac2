"""A herd at one front that gets only a share of a core. Every request must still end by its deadline.

    python -m benchmarks.front.starved [--share 0.3] [--seed N]

The herd is the black-box check's: 2,000 new TLS chats of one account within 3 s, from four addresses, each
with 12 s. Another account has 200 streams, and sends ten requests a second with deadlines of 1 to 3 s.
The front has a core to itself, but is stopped for part of every 20 ms. All else needs two more cores.
journal/starved-fronts.md has the figures.
"""

import argparse
import contextlib
import multiprocessing
import os
import random
import signal
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

import uvloop

from benchmarks.front.cost import new_key, open_session
from benchmarks.front.herd import GAP_S, Chat, p99_gap_s, play
from benchmarks.front.three_fronts import child, three_fronts

STREAMS, RAMP_S, HERD_S, DEADLINE_S, AFTER_S = 200, 6.0, 3.0, 12, 16
ADDRESSES, TOKENS, PERIOD_S = 4, 8, 0.02


def starve(pid: int, core: int, share: float) -> None:
    """Busy rivals would not do, since Linux shares a core out by session, and the front's has other roles."""
    os.sched_setaffinity(0, [core])
    while share < 1:
        os.kill(pid, signal.SIGSTOP)
        time.sleep(PERIOD_S * (1 - share))
        os.kill(pid, signal.SIGCONT)
        time.sleep(PERIOD_S * share)


async def main(options: argparse.Namespace) -> bool:
    os.environ["FRONT_ENGINE_GAP_S"], rng = str(GAP_S), random.Random(options.seed)
    core, *other_cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, other_cores)
    async with three_fronts(tls=True, api_keys=True) as [victim, *_], contextlib.AsyncExitStack() as stack:
        async with open_session(victim) as session:
            own, other = [await new_key(session, victim, name) for name in ("herd", "other")]
        front, port = child(victim, "shoal.front"), victim.settings.port
        for thread in front.threads():
            os.sched_setaffinity(thread.id, [core])
        spawn = multiprocessing.get_context("spawn")
        starver = spawn.Process(target=starve, args=(front.pid, core, options.share))
        starver.start()
        stack.callback(starver.kill)

        herd_s = time.monotonic() + 3 + RAMP_S
        streams = [
            Chat(port, "127.0.2.1", herd_s - early_s, int((early_s + AFTER_S) / GAP_S), 90, key=other)
            for early_s in (rng.uniform(1, RAMP_S) for _ in range(STREAMS))
        ]
        others = [
            Chat(port, "127.0.3.1", herd_s + index / 10, 1, rng.choice([1, 2, 3]), key=other)
            for index in range(10 * DEADLINE_S)
        ]
        herd = [
            Chat(port, f"127.0.1.{rng.randint(1, ADDRESSES)}", at_s, TOKENS, DEADLINE_S, key=own)
            for at_s in (herd_s + rng.uniform(0, HERD_S) for _ in range(options.herd))
        ]
        with ProcessPoolExecutor(4, spawn) as pool:
            parts = streams, others, herd[::2], herd[1::2]
            playing = [pool.submit(play, part, victim.settings.ca_file, "X25519") for part in parts]
            time.sleep(herd_s - time.monotonic())
            before_s = sum(front.cpu_times()[:2])
            streams, others, *halves = (each.result() for each in playing)
        print(f"the front's CPU from the herd on: {sum(front.cpu_times()[:2]) - before_s:.1f} s")
    herd = [chat for half in halves for chat in half]
    for name, chats in ("streams", streams), ("herd", herd), ("others", others):
        print(f"{name}: {dict(Counter(c.outcome for c in chats))}; {sum(c.is_late for c in chats)} late")
    print(f"the herd came within {max(each.sent_s for each in herd) - herd_s:.1f} s")
    print(f"streams' p99 gap: {p99_gap_s(streams, herd_s, herd_s + DEADLINE_S):.2f} s, at a pace of {GAP_S}")
    return not any(each.is_late or each.outcome == "wrong" for each in streams + herd + others)


if __name__ == "__main__":
    parser = argparse.ArgumentParser()
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--herd", type=int, default=2000)
    parser.add_argument("--share", type=float, default=0.35)
    if not uvloop.run(main(parser.parse_args())):
        raise SystemExit("a request was late")
