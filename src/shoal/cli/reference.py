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
from shoal.model.text.body import Kind, parse_request
from shoal.model.text.completion import Heading
from shoal.model.text.facts import ValueRefused
from shoal.model.text.fields import MAX_BODY_BYTES, Json
from shoal.model.text.grammar import GrammarFailed, ParsersLost
from shoal.model.text.request import check_grammar, choices, resolve_batch
from shoal.model.text.response import format_of


@click.command()
@click.argument("model_dir", type=click.Path(file_okay=False, path_type=Path))
@click.option("--plain", is_flag=True, help="The bodies are those of /v1/completions, with a prompt.")
@click.option("--responses", is_flag=True, help="The bodies are those of /v1/responses, with an input.")
def command(model_dir: Path, plain: bool, responses: bool) -> None:
    """Answer requests on this machine alone.

    Reads chat request bodies, each with its seed, as JSON lines on standard input.
    Prints one completion object a line. A cluster's answers are the same, text and digest.
    """
    kind: Kind = "completion" if plain else "response" if responses else "chat"
    model = Model.open(model_dir)
    reference = Reference(model)
    lines = iter(lambda: sys.stdin.buffer.readline(MAX_BODY_BYTES + 2), b"")
    for number, line in enumerate(lines, 1):
        body = line.removeprefix(codecs.BOM_UTF8).rstrip(b"\n")
        if not body.strip():
            continue
        try:
            answer = _answer(model, reference, body, kind, number)
        except BadInput as error:
            raise BadInput(f"line {number}: {error}") from None
        click.echo(msgspec.json.encode(answer))


def _answer(model: Model, reference: Reference, body: bytes, kind: Kind, number: int) -> Json:
    request = parse_request(body, kind)
    if request.seed is None:
        raise BadInput("the reference needs the request's 'seed'")
    if not model.version.startswith(request.pinned_version or ""):
        raise BadInput(f"the request is for version {request.pinned_version}, and this is {model.version}")
    wanted = choices(resolve_batch(request, reference.vocabulary), request.extras.n, request.seed)
    try:
        check_grammar(request, wanted[0], reference.vocabulary)
        answers = [reference.generate(resolved).answer for resolved in wanted]
    except (GrammarFailed, ParsersLost, ValueRefused) as error:
        raise BadInput(str(error)) from None
    heading = Heading(
        request=request,
        request_id=f"reference-{number}",
        created=int(time.time()),
        model_name=model.manifest.name,
        version=model.version,
        seed=request.seed,
    )
    return format_of(heading).whole(answers)
