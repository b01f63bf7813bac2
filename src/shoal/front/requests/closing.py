"""An account that becomes `closed_only` takes its waiting work away from an open fleet's devices."""

import asyncio
import contextlib
from collections import defaultdict
from collections.abc import Collection

from shoal.front import errors
from shoal.front.accounts.keys import ANONYMOUS, Accounts
from shoal.front.requests.attempt import Attempt

LOOK_S = 1.0
_CLOSED = "The account may now use only closed fleets, and this request was waiting in an open one."


def _waiting(attempts: Collection[Attempt]) -> set[Attempt]:
    """A chat whose tokens flow has shown the devices all of its prompt."""
    return {
        attempt
        for attempt in attempts
        if attempt.account is not ANONYMOUS
        and any(chat.waiting_for or not chat.tokens for chat in attempt.running)
    }


async def watch_forever(attempts: Collection[Attempt], accounts: Accounts) -> None:
    """`attempts` are a front's open ones. Those that wait for less than a round cost the store no read."""

    async def end_if_closed(account: str, its_own: list[Attempt]) -> None:
        with contextlib.suppress(errors.ApiError):
            if await accounts.is_closed_only(account):
                for chat in [chat for attempt in its_own for chat in attempt.running]:
                    chat.fail(errors.model_not_found(_CLOSED))

    async def look(before: set[int]) -> set[int]:
        """It returns ids, since an attempt that has ended must not keep its body."""
        waiting, by_account = _waiting(attempts), defaultdict(list)
        for attempt in waiting:
            if id(attempt) in before:
                by_account[attempt.account.name].append(attempt)
        await asyncio.gather(*(end_if_closed(*each) for each in by_account.items()))
        return set(map(id, waiting))

    waited: set[int] = set()
    while True:
        await asyncio.sleep(LOOK_S)
        waited = await look(waited)
