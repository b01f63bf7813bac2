"""Compares an imported model with its checkpoint in float32 `transformers`, on text not used to calibrate it.

    python -m benchmarks.model.quality ibm-granite/granite-3.1-1b-a400m-instruct MODEL_DIR [--tokens 8000]

Exits with 1 unless the perplexity is within 1% and the top-1 agreement is at least 96%.

Granite 3.1 1B-A400M Instruct, on four texts of English and code. The second row is of 0.1.0's import:

    context   transformers   Shoal   top-1   KL
    2,048     4.852          4.862   97.3%   0.0037
    8,000     4.225          4.234   97.6%   0.0034   the worst text's perplexity is 0.45% higher
"""

import argparse
import inspect
import sys
import threading
from pathlib import Path
from pydoc_data.topics import topics

import click
import numpy as np
import torch
from transformers import AutoModelForCausalLM

from shoal.model.experts import expert
from shoal.model.format import Model
from shoal.model.reference import Reference
from shoal.model.trunk.forward import fastest_kernels

TEXTS = {  # Half English and half code, all of which come with Python.
    "English: the data model": topics["types"],
    "English: compound statements": topics["compound"],
    "code: argparse": inspect.getsource(argparse),
    "code: threading": inspect.getsource(threading),
}


def compare(peer, reference: Reference, tokens: list[int]) -> np.ndarray:
    """Means of the peer's loss, ours, top-1 agreement, and KL divergence."""
    theirs = peer(torch.tensor([tokens[:-1]])).logits[0].log_softmax(-1)
    ours = torch.from_numpy(np.array(list(reference.logits(tokens[:-1], 0)))).log_softmax(-1)
    truth = torch.tensor(tokens[1:])[:, None]
    columns = [
        -theirs.gather(1, truth),
        -ours.gather(1, truth),
        (theirs.argmax(1) == ours.argmax(1)).float(),
        (theirs.exp() * (theirs - ours)).sum(1),
    ]
    return np.array([column.mean().item() for column in columns])


def report(name: str, means: np.ndarray) -> None:
    theirs, ours = np.exp(means[:2])
    change = f"{ours / theirs - 1:+.2%}"
    print(
        f"{name:42} perplexity {theirs:.3f} -> {ours:.3f} ({change}), top-1 {means[2]:.1%}, KL {means[3]:.4f}"
    )


@click.command()
@click.argument("source")
@click.argument("model_dir", type=click.Path(path_type=Path))
@click.option("--tokens", default=2048, help="Of each text, in one context.")
@torch.inference_mode()
def main(source: str, model_dir: Path, tokens: int) -> None:
    peer = AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32)
    reference, results = Reference(Model.open(model_dir), fastest_kernels, expert.compute), []
    for name, text in TEXTS.items():
        start = reference.text.encode(text)[: tokens + 1]
        results.append(compare(peer, reference, start))
        report(f"{name}, {len(start) - 1} tokens", results[-1])
    overall = np.mean(results, axis=0)
    report("all", overall)
    sys.exit(int(abs(np.exp(overall[1] - overall[0]) - 1) > 0.01 or overall[2] < 0.96))


if __name__ == "__main__":
    main()
