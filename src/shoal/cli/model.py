"""`shoal model`"""

from datetime import datetime
from io import BufferedReader
from pathlib import Path
from typing import Any

import click
from aiohttp import web
from tqdm import tqdm

from shoal.cli import publish
from shoal.cli.numbers import Number
from shoal.cli.paths import GivenPath
from shoal.config.ports import check_free
from shoal.errors import BadInput
from shoal.importing import import_model
from shoal.importing.calibration import MAX_TEXT_CHARACTERS, calibrate
from shoal.lab.seeded_store import seeded_store
from shoal.model.format import MANIFEST_NAME, Model
from shoal.model.toy import make_seeded, make_toy
from shoal.model.toy_text import toy_sample
from shoal.model.toy_trunk import DEEPSEEK_V3
from shoal.model.uploading import Uploader
from shoal.system.texts import NOT_TEXT, decoded
from shoal.text.probes import has_known_calls
from shoal.text.tokenizer import Text

_SHARE = Number(0, 1)
_FOLDER = GivenPath(file_okay=False)


@click.group(context_settings={"show_default": True})
def command() -> None:
    """Make, import or publish a model."""


@command.command()
@click.argument("out", type=_FOLDER)
@click.option("--seed", default=0)
@click.option("--layers", default=4)
@click.option("--experts", default=64, help="In each layer.")
@click.option("--top-k", default=4, help="Experts chosen for each token and layer.")
@click.option("--experts-per-slice", default=16)
@click.option("--hidden", default=64)
@click.option("--intermediate", default=32)
@click.option("--hot-experts", type=_SHARE, default=0.05, help="The share of a layer's experts that are hot.")
@click.option(
    "--hot-share", type=_SHARE, default=0.4, help="The share of the router's picks that go to them."
)
@click.option("--hot-layout", type=click.Choice(["scattered", "adjacent"]), default="scattered")
@click.option("--context", default=8192, help="In tokens.")
@click.option(
    "--architecture",
    type=click.Choice(["plain", "deepseek_v3", "glm_moe_dsa"]),
    default="plain",
    help="deepseek_v3 has latent attention, a sigmoid router, shared experts and an added dense layer. "
    "glm_moe_dsa also has sparse attention.",
)
@click.option("--arithmetic", default=1, help="Its level. Imports have 2, which allows compact proofs.")
@click.option("--multi-token", is_flag=True, help="Add a module that drafts, as DeepSeek-V3 has.")
def toy(out: Path, **options: Any) -> None:
    """Make a model with random weights in the folder OUT."""
    model = make_toy(out, **options)
    calibrate(model, toy_sample())
    _describe(model)


@command.command()
@click.argument("out", type=_FOLDER)
@click.option("--seed", default=0)
@click.option(
    "--layers", default=DEEPSEEK_V3.layers, help="With experts. The dense ones and the vocabulary follow."
)
@click.option("--experts", default=DEEPSEEK_V3.experts, help="In each layer.")
def seeded(out: Path, **options: Any) -> None:
    """Make a random model of DeepSeek-V3's true shape in the folder OUT.

    Only its trunk is written, 20 GB. `shoal model serve-slices` generates the other 654 GB on demand.
    """
    _describe(make_seeded(out, **options))


@command.command()
@click.argument("folder", metavar="DIR", type=_FOLDER)
@click.option("--listen", default="127.0.0.1", help="It has no limits for strangers, so keep it private.")
@click.option("--port", type=click.IntRange(1, 65535), default=8700)
def serve_slices(folder: Path, listen: str, port: int) -> None:
    """Be the slice store of the seeded model in DIR, of which only manifest.json is needed."""
    model = Model((folder / MANIFEST_NAME).read_bytes(), folder / "files")
    check_free(listen, [port])
    web.run_app(seeded_store(model.manifest), host=listen, port=port, shutdown_timeout=0.5)


@command.command("import")
@click.argument("source")
@click.argument("out", type=_FOLDER)
@click.option("--slice-mb", type=Number(0), help="The largest slice.  [default: 16 experts, up to 800 MB]")
@click.option("--name", help="As clients see it.  [default: from SOURCE]")
@click.option("--date", type=click.DateTime(["%Y-%m-%d"]), help="For the chat template.  [default: today]")
# DeepSeek-V3 then leaves 20 GB in OUT, not 674. Only a cluster with a `slice_store` can serve such a
# folder, so use it for those (journal/slice-store.md).
@click.option("--upload", metavar="TARGET", help="Move each finished layer's slices there: see `upload`.")
def import_(source: str, out: Path, date: datetime | None, **options: Any) -> None:
    """Convert a checkpoint into the folder OUT. Run again after a kill, it resumes.

    SOURCE is a folder, or a name on Hugging Face: DeepSeek-V3, Granite MoE, Kimi K2, Qwen3-MoE,
    or a Llama to draft.
    """
    model = import_model(source, out, date=date.date() if date else None, **options)
    if not has_known_calls(Text(model)):
        click.echo("Its chat template has an unknown form of calls, so tools will be refused.", err=True)
    _describe(model)


@command.command("calibrate")
@click.argument("folder", metavar="DIR", type=_FOLDER)
@click.option(
    "--text",
    type=click.File("rb"),
    help="A sample of your chats.  [default: an import's text]",
)
def calibrate_(folder: Path, text: BufferedReader | None) -> None:
    """Count which experts a text picks in the model in DIR, so that a fleet is ready for the hot ones.

    An import has done this already. The version stays the same.
    """
    try:
        sample = decoded(text).read(MAX_TEXT_CHARACTERS + 1) if text else None
    except UnicodeError:
        raise BadInput(f"the text {NOT_TEXT}") from None
    if sample and len(sample) > MAX_TEXT_CHARACTERS:
        raise BadInput(f"the text may have at most {MAX_TEXT_CHARACTERS:,} characters")
    model = Model.open(folder)
    with tqdm(total=model.manifest.architecture.depth, unit="layer", disable=None, leave=False) as bar:
        calibrate(model, sample, bar.update)
    _describe(model)


@command.command()
@click.argument("folder", metavar="DIR", type=_FOLDER)
@click.argument("target")
def upload(folder: Path, target: str) -> None:
    """Put the slices of the model in DIR in a slice store. Run again after a kill, it resumes.

    TARGET is s3://BUCKET/PREFIX, or an HTTP address that takes PUT. S3 needs AWS_ACCESS_KEY_ID and
    AWS_SECRET_ACCESS_KEY, with AWS_REGION for Amazon's or AWS_ENDPOINT_URL for another.
    """
    model = Model.open(folder, with_slices=False)
    slices = model.manifest.slices_by_hash().values()
    done = tqdm(Uploader(target).upload(model.files, slices), total=len(slices), unit="slice", disable=None)
    click.echo(f"The store has all {sum(1 for _ in done)} slices of version {model.version}.")


command.add_command(publish.command, "publish")


def _describe(model: Model) -> None:
    slices = [info for layer in model.manifest.slices for info in layer]
    largest_mb = max((info.size_bytes for info in slices), default=0) / 1e6
    size = (
        f"{len(slices)} slices of up to {largest_mb:.1f} MB" if slices else "no experts, so it can only draft"
    )
    click.echo(f"{model.manifest.name}: {size}", err=True)
    click.echo(model.version)
