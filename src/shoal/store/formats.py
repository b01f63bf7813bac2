"""A store has one format, and a release serves only its own.

The identity names the format, and releases from 0.4 on look there. Earlier ones don't, but they all need
`records`. So the records have another name, and `records` is a view that fails every read and write: the
fence.
"""

from shoal.store.base import StoreAway

FIRST, FORMAT = 1, 3  # Of all releases before 0.4, and of this one. 0.4.0 has 2.
FIRST_TABLE, TABLE = "records", "records2"
NEEDS = "needs Shoal 0.4 or later"
FENCE = f"this store {NEEDS}"


class Unfenced(StoreAway):
    """The store is as a release before 0.4 left it."""

    def __init__(self) -> None:
        super().__init__(refusal(FIRST))


def refusal(found: int) -> str:
    if found > FORMAT:
        return "a later release of Shoal has upgraded this store: install that release"
    return "this store is of an earlier release: run `shoal store upgrade`, with no such coordinator running"


def label(purpose: str) -> str:
    """For a password between coordinators, so that those of two formats can't work together."""
    return f"{purpose} {FORMAT}"
