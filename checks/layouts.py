"""How the three coordinators of a local run are divided into fleets, and which model each serves."""

import zlib
from collections.abc import Sequence

MAIN, OTHER = "main", "other"  # The first has the default model. The second is also its model's name.
DEFAULT_MODEL = "shoal-toy"
LAYOUTS = {
    "one": (MAIN, MAIN, MAIN),
    "regions": (MAIN, "west", "east"),
    "models": (MAIN, MAIN, OTHER),
    "both": (MAIN, "west", OTHER),
}


def model_of(fleet: str) -> str:
    return OTHER if fleet == OTHER else DEFAULT_MODEL


def naming(models: Sequence[str], request: str) -> dict[str, str]:
    """For a body. It draws nothing, and is the same for all attempts at an id."""
    return {"model": models[zlib.crc32(request.encode()) % len(models)]} if models else {}
