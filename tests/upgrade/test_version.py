"""The release's number changes whenever the workers' protocol or a stored format does.

`python -m tests.upgrade.test_version` records the formats of a number that is not yet released.
"""

import hashlib
import json
import struct
from pathlib import Path

import msgspec
import pytest

from shoal.cluster import bans, state
from shoal.cluster.endings import awaited, entries
from shoal.config import secrets
from shoal.front import charges
from shoal.front.accounts import keys as accounts
from shoal.front.accounts import shares
from shoal.front.ids import answers, checkpoints, records, signed
from shoal.front.jobs import records as jobs
from shoal.ledger import records as ledger
from shoal.model import format as model_format
from shoal.model.experts import work
from shoal.store import election, identity, watermark
from shoal.store.formats import FORMAT
from shoal.text import transcript
from shoal.text.body import REPLY_REVISION
from shoal.version import __version__
from shoal.wire import frames, messages
from shoal.worker import identity as device_identity
from shoal.worker import memory

RECORDED = Path(__file__).with_name("formats.json")
CHANGELOG = Path(__file__).parents[2] / "CHANGELOG.md"
FORMATS = {
    "protocol": [messages, frames, work],
    "requests": [records, signed, answers, checkpoints, transcript.ChoiceAnswer],
    "jobs": [jobs],
    "accounts": [accounts, shares, charges],
    "ledger": [ledger],
    "cluster": [state.State, state.CoordinatorRecord, election, bans, secrets],
    "store": [identity, watermark],
    "endings": [entries, awaited],
    "device": [device_identity, memory],
    "model": [model_format.Manifest],
}


def shape(thing):
    """What decides its bytes: no name of a class, and no default's value."""
    match thing:
        case msgspec.inspect.StructType():
            fields = [[field.encode_name, field.required, shape(field.type)] for field in thing.fields]
            return [thing.tag, thing.array_like, fields]
        case msgspec.Struct():
            parts = [value for name, value in msgspec.structs.asdict(thing).items() if name != "cls"]
            return [type(thing).__name__, *map(shape, filter(lambda part: part is not None, parts))]
        case tuple():
            return list(map(shape, thing))
        case struct.Struct():
            return thing.format
        case type():
            return shape(msgspec.inspect.type_info(thing))
        case str() | int() | float():
            return thing
    return None


def layouts(source):
    """A type itself, or all that a module defines."""
    if isinstance(source, type):
        return [source]
    return [
        each
        for name, each in vars(source).items()
        if isinstance(each, struct.Struct)
        or name == "PROTOCOL"
        or (
            isinstance(each, type) and issubclass(each, msgspec.Struct) and each.__module__ == source.__name__
        )
    ]


def digest(sources):
    shapes = sorted(json.dumps(shape(each)) for source in sources for each in layouts(source))
    assert shapes
    return hashlib.sha256("".join(shapes).encode()).hexdigest()[:16]


@pytest.mark.parametrize("name", FORMATS)
def test_a_release_has_one_format(name):
    recorded = json.loads(RECORDED.read_text()).get(__version__)
    assert recorded, f"record the formats of {__version__}: python -m tests.upgrade.test_version"
    assert digest(FORMATS[name]) == recorded[name], (
        f"the format has changed, so raise the version {__version__}"
    )


def test_a_format_has_one_revision_of_replies():
    """Only the format keeps two releases apart, and together they could give an id two answers."""
    assert {2: 9, 3: 10}[FORMAT] == REPLY_REVISION


def test_a_changed_field_changes_the_digest_and_a_renamed_class_does_not():
    def of(name, kind, **options):
        inner = msgspec.defstruct(name, [("a", kind)], **options)
        return digest([msgspec.defstruct("Outer", [("inner", list[inner] | None)])])

    assert of("A", int) == of("B", int)
    assert len({of("A", int), of("A", str), of("A", int, array_like=True), of("A", int, rename="upper")}) == 4


def test_the_changelog_begins_with_this_release():
    assert CHANGELOG.read_text().split("\n## ")[1].startswith(f"{__version__}\n")


if __name__ == "__main__":
    now = {__version__: {name: digest(sources) for name, sources in FORMATS.items()}}
    recorded = json.loads(RECORDED.read_text())
    if f"## {__version__}\n\nNot yet released." in CHANGELOG.read_text():
        recorded.pop(__version__, None)
    RECORDED.write_text(json.dumps(now | recorded, indent=2) + "\n")
