"""The operator's terms for volunteers' API keys.

Limits grow in step with credit, and have no ceiling. So several identities never get more than one would
that had done all their work. Turns in an engine's queue go by account, so there all volunteers count as one.
Their owners divide those turns.
"""

import re
from typing import Annotated

import msgspec
from msgspec import Meta

from shoal.cluster.state import TERMS_KEY
from shoal.store.keys import VOLUNTEERS

KEY = TERMS_KEY
ACCOUNT_PREFIX = VOLUNTEERS
TENANT = "(volunteers)"  # No account can have this name.
MAX_LIMIT, MAX_TOKEN_LIMIT = 10**6, 10**9

Limit = Annotated[int, Meta(ge=0, le=MAX_LIMIT)]
TokenLimit = Annotated[int, Meta(ge=0, le=MAX_TOKEN_LIMIT)]


def tenant_of(account: str) -> str:
    return TENANT if re.fullmatch(rf"{ACCOUNT_PREFIX}[0-9a-f]{{24}}", account) else ""


class ShareTerms(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The credit that earns one share, and the limits that it gives."""

    credit: Annotated[int, Meta(ge=1, le=1 << 53)]
    chats: Limit = 1
    requests_per_minute: Limit = 10
    tokens_per_minute: TokenLimit = 2000

    def limits(self, credit: int) -> dict[str, int] | None:
        """None for less than a share."""
        if not (shares := credit // self.credit):
            return None
        return {
            "chats": min(shares * self.chats, MAX_LIMIT),
            "requests_per_minute": min(shares * self.requests_per_minute, MAX_LIMIT),
            "tokens_per_minute": min(shares * self.tokens_per_minute, MAX_TOKEN_LIMIT),
        }
