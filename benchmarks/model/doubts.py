"""Counts a real model's right replies where a beginning may end badly, beside a plain mask.

    python -m benchmarks.model.doubts MODEL_DIR [--processes 4] [--seed 0]

A number is right within 1%, and markup if it begins with a tag. Neither kind of text may hold a call.
"""

import argparse
import collections
import contextlib
import functools
import json
import math
import re
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from benchmarks.model.doubt_prompts import NUMBERS, TEXTS
from benchmarks.model.facts import load, plain_mask, written_value
from shoal.api.request import parse_request
from shoal.text.facts import ValueRefused
from shoal.text.request import resolve

MAX_TOKENS = 70
CALL = re.compile(r'(?i)<\W*(\w*(tool|function|call)|get_price|turn_on)|"(arguments|parameters)"')


def is_right(generated, kind, key=None, fact=None):
    if key:
        value = written_value(generated).get(key)
        return isinstance(value, int | float) and math.isclose(value, fact, rel_tol=0.01)
    return not CALL.search(generated.text) and (kind != "markup" or generated.text.lstrip().startswith("<"))


def measure(model_dir, seed, number):
    model, reference = load(model_dir)
    kind, body, *wanted = [*NUMBERS, *TEXTS][number]
    counts = collections.defaultdict(collections.Counter)
    for temperature in (0, 1):
        sampling = {"temperature": temperature, "seed": 1000 * seed + number, "max_tokens": MAX_TOKENS}
        resolved = resolve(parse_request(json.dumps(body | sampling).encode(), "chat"), reference.text, model)
        for name, way in (("Shoal", contextlib.nullcontext()), ("plain mask", plain_mask(reference))):
            try:
                with way:
                    generated = reference.generate(resolved)
            except ValueRefused:
                counts[kind, temperature, name].update(prompts=1, refused=1)
                continue
            right = is_right(generated, kind, *wanted)
            counts[kind, temperature, name].update(prompts=1, right=right)
            if not right:
                print(
                    f"{number} at {temperature}, {name}: {generated.text!r} for {kind} {wanted}", flush=True
                )
    return counts


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model_dir", type=Path)
    parser.add_argument("--processes", type=int, default=4)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    totals = collections.defaultdict(collections.Counter)
    with ProcessPoolExecutor(arguments.processes) as pool:
        each = functools.partial(measure, arguments.model_dir, arguments.seed)
        for counts in pool.map(each, range(len(NUMBERS) + len(TEXTS))):
            for key, counted in counts.items():
                totals[key].update(counted)
    for (kind, temperature, name), counted in totals.items():
        print(f"{kind} at temperature {temperature}, {name}: {dict(counted)}")


if __name__ == "__main__":
    main()
