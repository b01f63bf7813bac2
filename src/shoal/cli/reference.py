"""`shoal reference`"""

import codecs
import sys
import time
from pathlib import Path

import click
import msgspec

from shoal.errors import BadInput
from shoal.model.format import Model
from shoal.model.reference import Reference
from shoal.model.text.completion import Completion, Json, Usage
from shoal.model.text.request import MAX_BODY_BYTES, Kind, parse_request, resolve


@click.command()
@click.argument("model_dir", type=click.Path(file_okay=False, path_type=Path))
@click.option("--plain", is_flag=True, help="The bodies are those of /v1/completions, with a prompt.")
def command(model_dir: Path, plain: bool) -> None:
    """Answer requests on this machine alone.

    Reads chat request bodies, each with its seed, as JSON lines on standard input.
    Prints one completion object a line. A cluster's answers are the same, text and digest.
    """
    model = Model.open(model_dir)
    reference = Reference(model)
    lines = iter(lambda: sys.stdin.buffer.readline(MAX_BODY_BYTES + 2), b"")
    for number, line in enumerate(lines, 1):
        body = line.removeprefix(codecs.BOM_UTF8).rstrip(b"\n")
        if not body.strip():
            continue
        try:
            answer = _answer(model, reference, body, "completion" if plain else "chat", number)
        except BadInput as error:
            raise BadInput(f"line {number}: {error}") from None
        click.echo(msgspec.json.encode(answer))


def _answer(model: Model, reference: Reference, body: bytes, kind: Kind, number: int) -> Json:
    resolved = resolve(parse_request(body, kind), reference.text, model)
    answer = reference.generate(resolved)
    assert resolved.seed is not None
    completion = Completion(
        kind=kind,
        request_id=f"reference-{number}",
        created=int(time.time()),
        model_name=model.manifest.name,
        version=model.version,
        seed=resolved.seed,
    )
    usage = Usage(len(resolved.prompt), len(answer.tokens))
    return completion.whole(answer.text, answer.finish_reason, answer.digest, usage)
