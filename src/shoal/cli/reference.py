"""`shoal reference`"""

import asyncio
import contextlib
import functools
import mmap
import sys
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import click
import msgspec
from threadpoolctl import threadpool_limits
from tqdm import tqdm

from shoal.api.adapters import format_of
from shoal.api.completion import Heading
from shoal.api.request import parse_request
from shoal.cli.json_input import read_objects
from shoal.cli.paths import GivenPath
from shoal.cli.recorded import Record, Response
from shoal.errors import BadInput
from shoal.model.experts import expert, expert_numpy
from shoal.model.experts.slices import Slice, view_tensors
from shoal.model.format import Model, SliceInfo
from shoal.model.slice_store import SliceStore
from shoal.model.toy_slices import ToySlice, is_seeded
from shoal.model.trunk.forward import fastest_kernels
from shoal.model.trunk.spec import NumpyTrunk
from shoal.reference import Reference
from shoal.reference.replaying import Replay, replay_all
from shoal.reference.sweep import Kernels, Sweeper
from shoal.system.cores import usable_cores
from shoal.text.body import Kind, Request
from shoal.text.facts import ValueRefused
from shoal.text.fields import MAX_BODY_BYTES
from shoal.text.grammar import GrammarFailed, ParsersLost, Vocabulary
from shoal.text.request import Resolved, check_grammar, choices, resolve_batch

MAX_RECORD_BYTES = 1 << 28


@click.command()
@click.argument("model_dir", type=GivenPath(file_okay=False))
@click.option("--plain", is_flag=True, help="The bodies are those of /v1/completions, with a prompt.")
@click.option("--responses", is_flag=True, help="The bodies are those of /v1/responses, with an input.")
@click.option("--messages", is_flag=True, help="The bodies are those of Anthropic's /v1/messages.")
@click.option("--check", is_flag=True, help="Check recorded replies together, with one layer in memory.")
# The C kernels are far quicker (journal/slice-store.md), but a cluster runs them too, so their
# mistakes would go unseen. Use them where NumPy would take hours, and check a sample without them.
@click.option("--c-kernels", is_flag=True, help="With --check: compute in C, not in NumPy.")
@click.option("--slice-store", metavar="URL", help="With --check: where the slices are, if not in MODEL_DIR.")
@click.option(
    "--default-max-tokens", type=click.IntRange(0), default=0, help="The cluster's setting, if it has one."
)
def command(
    model_dir: Path,
    plain: bool,
    responses: bool,
    messages: bool,
    check: bool,
    c_kernels: bool,
    slice_store: str | None,
    default_max_tokens: int,
) -> None:
    """Answer requests on this machine alone.

    Reads chat request bodies, each with its seed, on standard input, as JSON lines or indented.
    Prints one completion object a line. A cluster's answers are the same, text and digest.

    With --check, each is {"request": BODY, "response": COMPLETION}. It prints a verdict
    for each, and ends with status 1 if any differs from the reference.
    """
    kind: Kind = "completion" if plain else "response" if responses else "message" if messages else "chat"
    if check and (responses or messages):
        raise click.UsageError("--check takes the replies of chats and of plain prompts")
    if not check and (c_kernels or slice_store):
        raise click.UsageError("--c-kernels and --slice-store go with --check")

    def read(body: bytes) -> Request:
        return msgspec.structs.replace(parse_request(body, kind), default_max_tokens=default_max_tokens)

    if not check:
        _answer_all(Model.open(model_dir), read)
    elif not _check_all(Model.open(model_dir, with_slices=False), read, c_kernels, slice_store):
        sys.exit(1)


def _answer_all(model: Model, read: Callable[[bytes], Request]) -> None:
    reference = Reference(model)
    for number, body in read_objects(MAX_BODY_BYTES):
        with _blaming(f"line {number}: "):
            heading, wanted = _resolve(reference.vocabulary, read(body), number)
            answers = [reference.generate(resolved).answer for resolved in wanted]
        click.echo(msgspec.json.encode(format_of(heading).whole(answers)))


def _check_all(
    model: Model, read: Callable[[bytes], Request], c_kernels: bool, store_url: str | None
) -> bool:
    vocabulary, checks = Vocabulary(model), []
    for number, line in read_objects(MAX_RECORD_BYTES):
        with _blaming(f"line {number}: "):
            record = msgspec.json.decode(line, type=Record)
            response = record.response
            if response.system_fingerprint != model.version:
                raise BadInput(f"the reply is of version {response.system_fingerprint}, not {model.version}")
            heading, wanted = _resolve(vocabulary, read(bytes(record.request)), number, response.shoal.seed)
            if len(wanted) != len(response.choices):
                raise BadInput(
                    f"the request has {len(wanted)} choices, and its reply {len(response.choices)}"
                )
        pairs = zip(wanted, response.choices, strict=True)
        replays = [Replay(vocabulary, resolved, choice.parts()) for resolved, choice in pairs]
        checks.append((number, heading, response, replays))
    if not checks:
        raise BadInput("standard input has no reply to check")
    with _blaming(""):
        _replay(model, [each for *_, replays in checks for each in replays], c_kernels, store_url)
    differences = {number: _difference(heading, got, replays) for number, heading, got, replays in checks}
    for number, difference in differences.items():
        click.echo(f"line {number}: {f'its {difference} differs' if difference else 'equal'}")
    return not any(differences.values())


def _replay(model: Model, replays: list[Replay], c_kernels: bool, store_url: str | None) -> None:
    def read_slice(info: SliceInfo) -> Slice:
        if store_url:
            return Slice(view_tensors(asyncio.run(SliceStore(store_url).read(info))))
        if model.path(info.hash).exists() or not is_seeded(model.manifest):
            return Slice.from_bytes(model.read(info.hash))
        made = ToySlice.of(model.manifest, info)
        if made.info(data := mmap.mmap(-1, made.size_bytes)) != info:
            raise BadInput(f"the model's seed does not give its slice {info.hash}")
        return Slice(view_tensors(data))

    cores = usable_cores()
    kernels: Kernels = functools.partial(fastest_kernels, threads=cores) if c_kernels else NumpyTrunk
    compute = expert.compute if c_kernels else expert_numpy.compute
    with (
        ThreadPoolExecutor(cores) as pool,
        threadpool_limits(1, "blas"),  # Its threads spin, which on a busy machine takes most of the time.
        tqdm(unit="layer", disable=None, leave=False) as bar,
    ):
        replay_all(replays, Sweeper(model, read_slice, kernels, compute, pool, bar.update).sweep)


def _difference(heading: Heading, recorded: Response, replays: list[Replay]) -> str | None:
    answers = [each.answer for each in replays if each.answer]
    if len(answers) < len(replays):
        return "text"
    return recorded.difference(msgspec.convert(format_of(heading).whole(answers), Response))


@contextlib.contextmanager
def _blaming(place: str) -> Iterator[None]:
    try:
        yield
    except (BadInput, GrammarFailed, ParsersLost, ValueRefused, msgspec.DecodeError, UnicodeError) as error:
        raise BadInput(f"{place}{error}") from None


def _resolve(
    vocabulary: Vocabulary, request: Request, number: int, drawn_seed: int | None = None
) -> tuple[Heading, list[Resolved]]:
    model = vocabulary.model
    seed = drawn_seed if request.seed is None else request.seed
    if seed is None:
        raise BadInput("the reference needs the request's 'seed'")
    if not model.version.startswith(request.pinned_version or ""):
        raise BadInput(f"the request is for version {request.pinned_version}, and this is {model.version}")
    wanted = choices(resolve_batch(request, vocabulary), request.extras.n, seed)
    check_grammar(request, wanted[0], vocabulary)
    heading = Heading(
        request=request,
        request_id=f"reference-{number}",
        created=int(time.time()),
        model_name=model.manifest.name,
        version=model.version,
        seed=seed,
    )
    return heading, wanted
