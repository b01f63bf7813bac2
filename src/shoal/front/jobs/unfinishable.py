"""The accepted jobs that this release would fail, and that the one which began them can still finish.

An id that is bound under an earlier revision can't get this release's reply, which might be its second.
A response that no engine has taken has no such idempotency record.
Nor has any line of a batch, so a batch always runs.
"""

import asyncio
import contextlib
import re
from typing import NamedTuple

from shoal.api.request import parse_request
from shoal.config.secrets import Secrets
from shoal.front.errors import IdLost, Unreadable
from shoal.front.ids.records import Records, request_key
from shoal.front.ids.signed import SignedId
from shoal.front.jobs.records import ResponseJob
from shoal.front.jobs.storage import Storage
from shoal.model.text.body import Request
from shoal.model.text.fields import RequestError
from shoal.model.text.request import REVISION_OF_SHIELD, revision_of_tools
from shoal.store.base import Store

_LIKE_A_SPECIAL_TOKEN = re.compile(r"<[^\s<>]+>|\[/?\w+\]")  # Only its model knows the real ones.


class Unfinishable(NamedTuple):
    id: str
    account: str
    cause: str

    def __str__(self) -> str:
        return f"{self.id} of the account {self.account!r}: {self.cause}"


async def find(store: Store, secrets: Secrets) -> list[Unfinishable]:
    """It only reads. A job whose records are damaged is left out, since no release can finish it."""
    found = []
    async for job in Storage(store, secrets.derive_all("jobs")).each_head(ResponseJob, "response/"):
        with contextlib.suppress(Unreadable, IdLost):
            if job.is_open and (cause := await _obstacle(store, job)):
                found.append(Unfinishable(job.id, job.account, cause))
    return found


async def _obstacle(store: Store, job: ResponseJob) -> str | None:
    try:
        request = parse_request(job.body, "response")
    except RequestError as error:
        return f"this release refuses its request: {error}"
    if signed := SignedId.read(job.request_id):
        may_differ = _may_differ(request, signed.revision, signed.revision)
    elif id_record := await Records(store, lambda: asyncio.sleep(0)).find(
        request_key(job.account, job.request_id)
    ):
        may_differ = not id_record.is_reserved and _may_differ(
            request, id_record.defaults.revision, id_record.read_as
        )
    else:
        may_differ = False
    return "it has begun, and this release might give it another reply" if may_differ else None


def _may_differ(request: Request, bound_under: int, read_as: int) -> bool:
    """With any model. A front that knew of a revision has bound the id under that, if it had to."""
    texts = repr([request.messages, request.extras.variables])
    may_escape = read_as < REVISION_OF_SHIELD and bool(_LIKE_A_SPECIAL_TOKEN.search(texts))
    return may_escape or bound_under < revision_of_tools(request)
