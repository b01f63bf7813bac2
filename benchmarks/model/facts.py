"""Counts the facts that a real model gets right under a schema, beside a plain mask of the same grammar.

    python -m benchmarks.model.facts MODEL_DIR [--processes 4] [--seed 0]

It fails if the plain mask gets fewer wrong, or if a reply runs to its limit in a number or in white space.
"""

import argparse
import collections
import contextlib
import functools
import json
import re
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from unittest import mock

from benchmarks.model.fact_prompts import PROMPTS
from shoal.api.request import parse_request
from shoal.model.experts import expert
from shoal.model.format import Model
from shoal.model.trunk.native import BEST_BUILD, NativeTrunk
from shoal.reference import Reference
from shoal.text.facts import ValueRefused
from shoal.text.grammar import Vocabulary
from shoal.text.markup import Splitter
from shoal.text.request import resolve

MAX_TOKENS = 120


@functools.cache
def load(model_dir):
    model = Model.open(model_dir)
    return model, Reference(model, functools.partial(NativeTrunk, build=BEST_BUILD), expert.compute)


@contextlib.contextmanager
def plain_mask(reference):
    with (
        mock.patch.object(reference.vocabulary, "plainest", lambda allowed, *_: allowed),
        mock.patch.object(Vocabulary, "means_values", False),
    ):
        yield


def written_value(generated):
    """The content, or the arguments of the first call."""
    splitter = Splitter(generated.answer.markup)
    parts = splitter.feed(generated.text) + splitter.finish()
    text = "".join(part.text for part in parts if part.kind == ("arguments" if splitter.calls else "content"))
    try:
        return json.JSONDecoder().raw_decode(text.strip())[0]
    except ValueError:
        return {}


def measure(model_dir, seed, number):
    model, reference = load(model_dir)
    body, facts = PROMPTS[number]
    counts = collections.defaultdict(collections.Counter)
    for temperature in (0, 1):
        sampling = {"temperature": temperature, "seed": 1000 * seed + number, "max_tokens": MAX_TOKENS}
        resolved = resolve(parse_request(json.dumps(body | sampling).encode(), "chat"), reference.text, model)
        for name, way in (("Shoal", contextlib.nullcontext()), ("plain mask", plain_mask(reference))):
            try:
                with way:
                    generated = reference.generate(resolved)
            except ValueRefused as refusal:
                counts[temperature, name].update(facts=len(facts), refused=len(facts))
                print(f"{number} at {temperature}, {name}: {refusal}, for {facts}", flush=True)
                continue
            value, is_cut = written_value(generated), generated.finish_reason == "length"
            right = sum(value.get(key) == fact for key, fact in facts.items())
            ran_on = is_cut and bool(re.search(r"[\d.\s]{12}\Z", generated.text))
            counts[temperature, name].update(facts=len(facts), right=right, cut=is_cut, ran_on=ran_on)
            if right < len(facts):
                counts[temperature, name].update(wrong=len(facts) - right)
                print(f"{number} at {temperature}, {name}: {generated.text!r} for {facts}", flush=True)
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
        for counts in pool.map(each, range(len(PROMPTS))):
            for key, counted in counts.items():
                totals[key].update(counted)
    for (temperature, name), counted in totals.items():
        print(f"{len(PROMPTS)} prompts at temperature {temperature}, {name}: {dict(counted)}")
    pairs = [(totals[temperature, "Shoal"], totals[temperature, "plain mask"]) for temperature in (0, 1)]
    raise SystemExit(any(ours["ran_on"] or ours["wrong"] > plain["wrong"] for ours, plain in pairs))


if __name__ == "__main__":
    main()
