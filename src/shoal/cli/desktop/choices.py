"""What a volunteer has chosen in the window. It is kept in the worker's folder."""

import contextlib
from pathlib import Path
from urllib.parse import quote_plus, urlsplit

import click
import msgspec

from shoal.cli.remote import coordinator_url, linked_key
from shoal.cli.sizes import ByteSize
from shoal.cli.traffic_cap import FILE_NAME as CAP_NAME
from shoal.cli.traffic_cap import cap_bytes, keep_cap
from shoal.errors import BadInput
from shoal.system.durable import make_folder, write_whole
from shoal.system.texts import read_text
from shoal.worker.budget import fit_budget
from shoal.worker.identity import CLUSTER_KEY_NAME, kept_cluster_keys

FILE_NAME, CA_NAME = "desktop.json", "ca.pem"
BUDGET = ByteSize(least_bytes=10_000)


class Choices(msgspec.Struct, frozen=True):
    link: str
    budget: str
    monthly_traffic: str
    gpu: bool = False

    def arguments(self, folder: Path) -> list[str]:
        """For `shoal worker`, which reads its cap from the folder."""
        trust = [f"--ca={folder / CA_NAME}"] if (folder / CA_NAME).exists() else []
        return [self.link, f"--budget={self.budget}", f"--device={'auto' if self.gpu else 'cpu'}", *trust]


def _saved(folder: Path) -> Choices | None:
    try:
        return msgspec.json.decode((folder / FILE_NAME).read_bytes(), type=Choices)
    except (OSError, msgspec.DecodeError):
        return None


def load(folder: Path) -> Choices | None:
    """None if they were never made, or can't be read. The window then asks."""
    if not (saved := _saved(folder)):
        return None
    try:
        return msgspec.structs.replace(saved, monthly_traffic=read_text(folder / CAP_NAME).strip())
    except (OSError, UnicodeError):
        return None


def save(folder: Path, typed: Choices) -> str:
    """Bad ones change nothing. A key and a `ca.pem` hold for one link alone. Returns what the window adds."""
    if not typed.link:
        raise BadInput("paste the cluster's link first")
    make_folder(folder)
    try:
        url, key = coordinator_url(typed.link), linked_key(typed.link)
        fit_budget(BUDGET.convert(typed.budget, None, None), folder / "slices", for_gpu=False)
        cap_bytes(typed.monthly_traffic)
    except click.BadParameter as error:
        raise BadInput(error.message) from None
    note, trusted = "", folder / CA_NAME
    if (earlier := _saved(folder)) and earlier.link != url:
        (folder / CLUSTER_KEY_NAME).unlink(missing_ok=True)
        with contextlib.suppress(FileNotFoundError):
            aside = trusted.replace(_set_aside(folder, earlier.link))
            note = f"{CA_NAME} is now {aside.name}. If this link needs one, put it in {folder}."
    keep_cap(folder, typed.monthly_traffic)
    write_whole(folder / FILE_NAME, msgspec.json.encode(msgspec.structs.replace(typed, link=url)))
    kept_cluster_keys(folder, key)
    if not trusted.exists() and (aside := _set_aside(folder, url)).exists():
        aside.replace(trusted)
        return ""
    return note


def _set_aside(folder: Path, url: str) -> Path:
    """Where a link's `ca.pem` waits until that link is pasted again."""
    return folder / f"ca-of-{quote_plus(urlsplit(url).netloc)}.pem"
