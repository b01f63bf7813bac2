"""Counts a real model's ordinary replies that end with 422, though their facts fit their schemas.

    python -m benchmarks.model.refusals MODEL_DIR [--prompts office] [--processes 4] [--seed 0] [--follow-ups]

It fails if 1% or more end so.
"""

import argparse
import collections
import functools
import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.model.errand_prompts import ERRANDS
from benchmarks.model.facts import load, written_value
from benchmarks.model.final_prompts import FINAL
from benchmarks.model.office_prompts import OFFICE
from benchmarks.model.ordinary_prompts import SETS
from benchmarks.model.tools import called
from benchmarks.model.unseen_prompts import PRONE, UNSEEN
from shoal.api.request import parse_request
from shoal.text.facts import ValueRefused
from shoal.text.request import resolve

PROMPTS = {
    name: [prompt for group in groups for prompt in group]
    for name, groups in (
        SETS | {"prone": PRONE, "unseen": UNSEEN, "final": FINAL, "office": OFFICE, "errands": ERRANDS}
    ).items()
}
MAX_TOKENS = 250
MOST_REFUSED = 0.01


def as_follow_up(messages, number):
    """After a reply in plain words, or after a call of some other tool."""
    *before, last = messages
    greeting = [("user", "Hello, can you help me with some office work?"), ("assistant", "Of course.")]
    request = [("assistant", "I have read it. What shall I do with it?"), ("user", "Record it, please.")]
    greeting, request = (
        [{"role": role, "content": said} for role, said in each] for each in (greeting, request)
    )
    lookup = called("", "is_on_file", {}, {"on_file": False}, "")[1:3]
    return [[*before, *greeting, last], [*messages, *request], [*messages, *lookup]][number // 3 % 3]


def measure(model_dir, prompts, seed, are_follow_ups, number):
    model, reference = load(model_dir)
    kind, body, facts = PROMPTS[prompts][number]
    if are_follow_ups:
        body = body | {"messages": as_follow_up(body["messages"], number)}
    counts = collections.Counter()
    for temperature in (0, 1):
        sampling = {"temperature": temperature, "seed": 1000 * seed + number, "max_tokens": MAX_TOKENS}
        resolved = resolve(parse_request(json.dumps(body | sampling).encode(), "chat"), reference.text, model)
        counts.update(replies=1, refused=0, facts=len(facts))
        try:
            value = written_value(reference.generate(resolved))
        except ValueRefused as refusal:
            counts.update(refused=1)
            print(f"{number} at {temperature}: {refusal}", flush=True)
        else:
            counts.update(right=sum(value.get(key) == fact for key, fact in facts.items()))
    return kind, counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_dir", type=Path)
    parser.add_argument("--prompts", choices=PROMPTS, default="office")
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--follow-ups", action="store_true", help="Each prompt follows an earlier reply.")
    arguments = parser.parse_args()
    totals = collections.defaultdict(collections.Counter)
    with ProcessPoolExecutor(arguments.processes) as pool:
        each = functools.partial(
            measure, arguments.model_dir, arguments.prompts, arguments.seed, arguments.follow_ups
        )
        for kind, counts in pool.map(each, range(len(PROMPTS[arguments.prompts]))):
            totals[kind].update(counts)
            totals["all"].update(counts)
    for kind, counted in sorted(totals.items()):
        print(f"{kind}: {dict(counted)}")
    raise SystemExit(totals["all"]["refused"] >= MOST_REFUSED * totals["all"]["replies"])


if __name__ == "__main__":
    main()
