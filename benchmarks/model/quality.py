"""Compares an imported model with its checkpoint in float32 `transformers`, on text not used to calibrate it.

    python -m benchmarks.model.quality ibm-granite/granite-3.1-1b-a400m-instruct MODEL_DIR [--tokens 8000]

Exits with 1 unless the perplexity is within 1% and the top-1 agreement is at least 96%.

Granite 3.1 1B-A400M Instruct, on four texts of English and code. These imports were not rounded, and the
second is 0.1.0's. docs/compact-proofs.md has a rounded one.

    context   transformers   Shoal   top-1   KL
    2,048     4.852          4.862   97.3%   0.0037
    8,000     4.225          4.234   97.6%   0.0034   the worst text's perplexity is 0.45% higher
"""

import argparse
import fractions
import inspect
import smtplib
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
from shoal.model.trunk.forward import fastest_kernels
from shoal.reference import Reference

TEXTS = {  # Half English and half code, all of which come with Python.
    "English: the data model": topics["types"],
    "English: compound statements": topics["compound"],
    "code: argparse": inspect.getsource(argparse),
    "code: threading": inspect.getsource(threading),
}


OTHER_TEXTS = {  # No choice of a recipe has seen these.
    "English: special methods": topics["specialnames"],
    "English: sequences": topics["typesseq"],
    "code: smtplib": inspect.getsource(smtplib),
    "code: fractions": inspect.getsource(fractions),
}


class Fp8(torch.overrides.TorchFunctionMode):
    """DeepSeek-V3's FP8, emulated: E4M3, with a scale for each 128 x 128 weights and each 128 activations.

    Granite's router and head have no such blocks, and stay in float32.
    """

    def __torch_function__(self, function, types, args=(), kwargs=None):
        if function is torch.nn.functional.linear and not len(args[1]) % 128:
            args = self._rounded(args[0], 1), self._rounded(args[1], 128), *args[2:]
        return function(*args, **kwargs or {})

    @staticmethod
    def _rounded(values: torch.Tensor, lines: int) -> torch.Tensor:
        blocks = values.reshape(-1, lines, values.shape[-1] // 128, 128)
        scales = blocks.abs().amax((1, 3), keepdim=True).clamp(min=1e-12) / 448
        return ((blocks / scales).to(torch.float8_e4m3fn).float() * scales).reshape(values.shape)


def compare(peer, logits_of, tokens: list[int]) -> np.ndarray:
    """Means of the peer's loss, ours, top-1 agreement, and KL divergence."""
    theirs = peer(torch.tensor([tokens[:-1]])).logits[0].log_softmax(-1)
    ours = logits_of(tokens[:-1]).log_softmax(-1)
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
@click.option("--other-texts", is_flag=True, help="Four more, on which nothing was tuned.")
@click.option("--fp8", is_flag=True, help="Scores the checkpoint in emulated FP8, in place of the import.")
@torch.inference_mode()
def main(source: str, model_dir: Path, tokens: int, other_texts: bool, fp8: bool) -> None:
    peer = AutoModelForCausalLM.from_pretrained(source, dtype=torch.float32, experts_implementation="eager")
    reference, results = Reference(Model.open(model_dir), fastest_kernels, expert.compute), []

    def logits_of(start: list[int]) -> torch.Tensor:
        if not fp8:
            return torch.from_numpy(np.array(list(reference.logits(start, 0))))
        with Fp8():
            return peer(torch.tensor([start])).logits[0]

    for name, text in (OTHER_TEXTS if other_texts else TEXTS).items():
        start = reference.text.encode(text)[: tokens + 1]
        results.append(compare(peer, logits_of, start))
        report(f"{name}, {len(start) - 1} tokens", results[-1])
    overall = np.mean(results, axis=0)
    report("all", overall)
    sys.exit(int(abs(np.exp(overall[1] - overall[0]) - 1) > 0.01 or overall[2] < 0.96))


if __name__ == "__main__":
    main()
