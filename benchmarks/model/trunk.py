"""Times the trunk's calls as an engine makes them: one row at a time, of many chats, so caches are cold.

    python -m benchmarks.model.trunk [MODEL_DIR] [--chats N] [--rows N] [--threads N] [--context N]

Microseconds on one core of a busy AMD EPYC VM, as the range of three runs:

                   a row a layer   a row of 32   a prompt's row             logits, sample, digest
    60 x 256 toy   10 to 12                      17 to 18 at 4,000          5
    Granite        190 to 330      50 to 80      900 to 1,950 at 30,000     2,700 to 4,600
"""

import random
import tempfile
import time
from pathlib import Path

import click
import numpy as np

from shoal.model.format import Model
from shoal.model.toy import make_toy
from shoal.model.trunk.forward import PAGE_TOKENS, Trunk
from shoal.model.trunk.native import BEST_BUILD
from shoal.model.trunk.sampling import FIRST_DIGEST, chain, sample

SECONDS = 2.0


def microseconds_per_item(run, items) -> float:
    """The median of passes over the items."""
    passes, deadline = [], time.perf_counter() + SECONDS
    while time.perf_counter() < deadline:
        start = time.perf_counter()
        for item in items:
            run(item)
        passes.append((time.perf_counter() - start) / len(items))
    return float(np.median(passes)) * 1e6


def measure(model: Model, chats: int, rows: int, threads: int) -> None:
    shape, trunk, rng = model.manifest.architecture, Trunk(model, threads), random.Random(0)
    expert_output, template = bytes(4 * shape.hidden), trunk.new_cache(400)
    prompt = trunk.embed([rng.randrange(256) for _ in range(400)])
    for layer in range(shape.layers):
        trunk.advance([(template, prompt, 0, layer, expert_output * 400 if layer else None)])
    states = []
    for _ in range(chats):
        cache, position = trunk.new_cache(400), rng.randrange(50, 400)
        cache.pages = [trunk.copy_page(page) for page in template.pages]
        states.append((cache, trunk.embed([rng.randrange(256)]), position))
    calls = [
        [(*state, layer, expert_output) for state in states[first : first + rows]]
        for first in range(0, chats, rows)
        for layer in range(1, shape.layers)
    ]
    rng.shuffle(calls)

    def next_token(hidden) -> None:
        (logits,) = trunk.logits([(hidden, expert_output)])
        sample(logits, 1, 100, 0.7, 1.0)
        chain(FIRST_DIGEST, logits)

    print(f"{model.manifest.name}, {BEST_BUILD or 'NumPy'}, {chats} chats, contexts of 50 to 400")
    print(f"advance, {rows} rows of one layer: {microseconds_per_item(trunk.advance, calls):.1f} us")
    print(f"logits, sample and chain: {microseconds_per_item(next_token, [s[1] for s in states]):.1f} us")


def measure_context(model: Model, context: int, threads: int) -> None:
    """One chat's last rows. Its earlier pages are copies of the first, which costs the same."""
    trunk, rng = Trunk(model, threads), random.Random(0)
    cache, hidden = trunk.new_cache(PAGE_TOKENS), trunk.embed(rng.choices(range(256), k=PAGE_TOKENS))
    trunk.advance([(cache, hidden, 0, 0, None)])
    trunk.advance([(cache, hidden, 0, 1, bytes(hidden.nbytes))])
    cache.pages += [trunk.copy_page(cache.pages[0]) for _ in range(context // PAGE_TOKENS)]
    for rows in (1, PAGE_TOKENS):
        step = cache, hidden[:rows], context - rows, 1, bytes(hidden[:rows].nbytes)
        each = microseconds_per_item(trunk.advance, [[step]]) / rows
        print(f"a row of {rows} at position {context}: {each:.1f} us")


@click.command()
@click.argument("model_dir", required=False, type=click.Path(path_type=Path))
@click.option("--chats", default=1000)
@click.option("--rows", default=1)
@click.option("--threads", default=1)
@click.option("--context", default=4000)
def main(model_dir: Path | None, chats: int, rows: int, threads: int, context: int) -> None:
    with tempfile.TemporaryDirectory() as folder:
        model = Model.open(model_dir) if model_dir else make_toy(folder, layers=60, experts=256, top_k=8)
        measure(model, chats, rows, threads)
        measure_context(model, context, threads)


if __name__ == "__main__":
    main()
