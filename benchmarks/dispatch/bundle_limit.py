"""The least that a drafted bundle can take at one layer's GPUs in the main job. It is a model of queues.

    python -m benchmarks.dispatch.bundle_limit --rows-per-s 6500

The planner here knows every queue, costs nothing, and tries every split of a bundle. It takes the one with
the least sum of the bundle's time, the square of the queues that it leaves, and a price for each call. That
is the best that we have found, and no proven bound. There are no prompts, proofs or hops. Times are in ms.
"""

import argparse
import itertools
import math
import random
from statistics import NormalDist

from benchmarks.dispatch.bundles import DRAFTED_ROWS

GPUS, JITTER, SLOW_RATE = 33, 0.1, 0.01
TRIPS = [15 * (35 / 15) ** (NormalDist().inv_cdf((at + 0.5) / GPUS) / 1.645) for at in range(GPUS)]
DOWNLOAD, COMPUTE, UPLOAD = 0.115, 1.2, 1.52  # Of one row.
SHARED = [0, 1, 0.955, 0.915, 0.88, 0.85]  # What is left of so many rows' computing, if they are one batch.
BUNDLES = 6000


def queues_after(queues, now, rows, row_by_row):
    start = max(queues[0], now + rows * DOWNLOAD)
    computed = start + rows * COMPUTE * (1 if row_by_row else SHARED[rows])
    return computed, max(queues[1], start + COMPUTE if row_by_row else computed) + rows * UPLOAD


def cheapest(options, rows, used):
    """The cost of so many more rows at other GPUs, and their calls. `options` are by rows, cheapest first."""
    found = [(math.inf if rows else 0.0, {})]
    for some in range(1, rows + 1):
        for cost, gpu in itertools.islice((each for each in options[some] if each[1] not in used), 1):
            rest, calls = cheapest(options, rows - some, used | {gpu})
            found.append((cost + rest, calls | {gpu: some}))
    return min(found, key=lambda each: each[0])


def plan(queues, now, rows, row_by_row, call_price):
    ends = []
    for gpu, some in itertools.product(range(GPUS), range(1, rows + 1)):
        sent = queues_after(queues[gpu], now, some, row_by_row)[1] - now
        before, after = max(queues[gpu][1] - now - COMPUTE, 0), sent - COMPUTE
        ends.append(
            (sent + TRIPS[gpu] * (1 + JITTER), gpu, some, call_price + (after**2 - before**2) / 2 / UPLOAD)
        )
    options, least, best = {some: [] for some in range(1, rows + 1)}, math.inf, {}
    for end, gpu, some, cost in sorted(ends):
        if end > least:
            break
        rest, calls = cheapest(options, rows - some, {gpu})
        if end + cost + rest < least:
            least, best = end + cost + rest, calls | {gpu: some}
        options[some] = sorted([*options[some], (cost, gpu)])
    return best


def play(rows_per_s, row_by_row, call_price):
    rng, queues, now, total, calls = random.Random(1), [(0.0, 0.0)] * GPUS, 0.0, 0.0, 0
    for _ in range(BUNDLES):
        now += rng.expovariate(rows_per_s / 1000 * len(DRAFTED_ROWS) / sum(DRAFTED_ROWS))
        took = []
        for gpu, rows in plan(queues, now, rng.choice(DRAFTED_ROWS), row_by_row, call_price).items():
            queues[gpu] = queues_after(queues[gpu], now, rows, row_by_row)
            took.append(queues[gpu][1] - now + TRIPS[gpu] * (1 + JITTER * rng.expovariate(1)))
        total += max(took) * (1 + SLOW_RATE * len(took))  # A slow call is hedged as soon as it is due.
        calls += len(took)
    return total / BUNDLES, calls / BUNDLES


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--rows-per-s", type=float, default=6500, help="of replies, drafts included")
    rows_per_s = parser.parse_args().rows_per_s
    for row_by_row, call_price in itertools.product((False, True), (0, 4, 8, 100)):
        took, calls = play(rows_per_s, row_by_row, call_price)
        print(f"{'row by row' if row_by_row else 'whole'}, {call_price=}: {took:.1f} ms in {calls:.2f} calls")


if __name__ == "__main__":
    main()
