"""How often a calibration's text picked each expert: `picks.json`, in a model's folder.

It tells the market which slices will be hot. No answer depends on it, so it is no part of the version.
"""

from pathlib import Path
from typing import Annotated

import msgspec
import numpy as np

from shoal.errors import BadInput
from shoal.model.experts.work import read_rows
from shoal.model.format import Architecture, Model
from shoal.system.durable import write_whole
from shoal.system.texts import read_text

PICKS_NAME = "picks.json"

Picks = list[list[Annotated[int, msgspec.Meta(ge=0, le=2**40)]]]  # By layer, and then by expert or by slice.


def count_picks(rows: bytes, shape: Architecture) -> list[int]:
    picked = [expert for row in read_rows(rows, shape.hidden) for expert, _ in row.picks]
    counts: list[int] = np.bincount(picked, minlength=shape.experts).tolist()
    return counts


def write_picks(folder: Path, by_expert: Picks) -> None:
    write_whole(folder / PICKS_NAME, msgspec.json.encode(by_expert))


def read_slice_picks(model: Model) -> Picks:
    """Empty if the folder has no calibration."""
    path, shape = model.files.parent / PICKS_NAME, model.manifest.architecture
    remedy = "remove it, or run `shoal model calibrate`"
    try:
        by_expert = msgspec.json.decode(read_text(path), type=Picks)
    except FileNotFoundError:
        return []
    except (OSError, UnicodeError, msgspec.DecodeError) as error:
        raise BadInput(f"{path} is unusable ({error}): {remedy}") from None
    if list(map(len, by_expert)) != [shape.experts] * shape.layers:
        raise BadInput(f"{path} is not for {shape.layers} layers of {shape.experts} experts: {remedy}")
    by_expert += [[0] * shape.experts] * shape.draft_layers  # The market measures these as drafts are made.
    return [
        [sum(counts[info.first_expert : info.first_expert + info.experts]) for info in slices]
        for counts, slices in zip(by_expert, model.manifest.slices, strict=True)
    ]
