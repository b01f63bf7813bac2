"""What a multi-token module costs a lone chat when it is nearly always wrong, as a toy's is.

    python -m benchmarks.engine.multi_token

The same toy runs with and without a module, each on a cluster of its own, as in `drafts`.
"""

import asyncio
import tempfile
from pathlib import Path

import click

from benchmarks.engine.drafts import bodies, far_cluster, measure, right_reply
from shoal.model.toy import make_toy


@click.command(help=__doc__)
@click.option("--seed", default=0)
@click.option("--layers", default=12)
@click.option("--every", default=6, help="Take one prompt in so many; the seed picks which.")
@click.option("--max-tokens", default=32)
def main(seed: int, layers: int, every: int, max_tokens: int) -> None:
    asked = bodies(seed, every, max_tokens)
    for way in "without", "with":
        with tempfile.TemporaryDirectory() as scratch:
            folder = Path(scratch, "toy")
            make_toy(folder, seed=seed, layers=layers, arithmetic=2, multi_token=way == "with")
            answers = [right_reply(folder, body) for _, body in asked]
            with far_cluster(folder) as cluster:
                seconds = asyncio.run(measure({way: cluster.url}, asked, answers))
        print(f"{len(asked)} replies {way} a module: {seconds[way]['all']:.2f} s")


if __name__ == "__main__":
    main()
