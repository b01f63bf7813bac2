"""Names and owners as people mean them, however each keyboard typed them. The ledger has them as typed."""

import re
import unicodedata

# They show as nothing, and come with pasted text. Joiners stay, since some scripts are spelt with them.
_UNSEEN = re.compile("[\u00ad\u200b\u200e\u200f\u202a\u202b\u202c\u2060\ufeff]")


def tidy(label: str | None) -> str:
    return " ".join(_UNSEEN.sub("", label or "").split())


def likeness(label: str) -> str:
    """The same for all spellings of one owner. A phone capitalises what a laptop does not."""
    return unicodedata.normalize("NFKC", label).casefold()
