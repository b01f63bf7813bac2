"""What earlier releases left in a coordinator's `known-secrets` and `shoal.toml`."""

from collections.abc import Set

_LOCAL_ONLY_LINE = "# While this line is here, `local_only` is true by default."


def is_overtaken(lacked: Set[str], known: Set[str], first_unordered: str | None) -> bool:
    """Whether a secret is sound, although it has `lacked` some of the traces that are `known`.

    A folder may know one key that 0.2.1 made, and then meet a secret that has had another, `first_unordered`.
    Neither key ever works. Had the folder seen a later key replace either, it would know more than that one.
    """
    is_one_key = len(lacked) == 1 and min(lacked).startswith("admin-")
    return is_one_key and first_unordered is not None and first_unordered not in known


def implied_settings(text: str) -> dict[str, bool]:
    """Until 0.4, `shoal up` wrote a comment in place of a key that 0.2.1 would have refused."""
    return {"local_only": True} if _LOCAL_ONLY_LINE in text.splitlines() else {}
