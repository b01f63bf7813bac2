"""Which rows a prompt sends to devices. A call names no request, so these are how a witness knows one."""

import json
from collections.abc import Collection
from pathlib import Path

from checks.work import name_rows
from shoal.api.request import parse_request
from shoal.model.experts import expert
from shoal.model.format import Model
from shoal.model.trunk.forward import fastest_kernels
from shoal.reference import Reference
from shoal.text.request import resolve

LAST_TOKENS = 4  # Their rows depend on all that is random in a prompt. Earlier ones may be shared.

Owners = dict[int, tuple[str, str]]  # By a row's name: the prompt, as JSON, and the version.


def owners_of_rows(prompts: Collection[str], models: list[Path]) -> Owners:
    """Under each version, whichever should have served it."""
    owners: Owners = {}
    rows: list[int] = []

    def compute(slices: tuple[expert.Slice, ...], work: bytes) -> tuple[bytes, bytes]:
        rows.extend(name_rows(work))
        return expert.compute(slices, work)

    for model in map(Model.open, models):
        reference = Reference(model, fastest_kernels, compute)
        for prompt in prompts:
            body = json.dumps({"messages": json.loads(prompt), "max_tokens": 1}).encode()
            tokens = resolve(parse_request(body, "chat"), reference.text, model).prompt
            list(reference.logits(tokens[:-LAST_TOKENS], len(tokens) - LAST_TOKENS - 1))
            rows.clear()
            list(reference.logits(tokens, len(tokens) - LAST_TOKENS))
            if owners.keys() & rows:
                raise ValueError(f"another prompt has a row of {prompt}")
            owners |= dict.fromkeys(rows, (prompt, model.version))
    return owners
