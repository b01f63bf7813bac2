"""What jobs need of the request path: an account's limits, a request's check, and one attempt at it."""

import asyncio
import contextlib
import time
import weakref
from collections.abc import AsyncIterator
from functools import partial
from typing import NamedTuple

from msgspec.structs import replace

from shoal.client import MAX_DEADLINE_S
from shoal.cluster.role import Role
from shoal.front import errors
from shoal.front.accounts.keys import Account, Accounts
from shoal.front.accounts.quotas import Bill, Quotas
from shoal.front.engines.chat import RemoteChat
from shoal.front.ids.answers import Answers
from shoal.front.ids.checkpoints import Checkpoints
from shoal.front.ids.records import patiently, request_key
from shoal.front.jobs.attempts import Progress
from shoal.front.jobs.records import Ticket
from shoal.front.requests.admission import Admission, Admitted, Asked
from shoal.front.requests.prompts import Prompts
from shoal.model.text.body import Kind, Request, parse_request
from shoal.model.text.completion import Heading
from shoal.model.text.transcript import ChoiceAnswer

CHATS_POLL_S = 0.1


class Reply(NamedTuple):
    heading: Heading
    answers: list[ChoiceAnswer]


def _note(chat: RemoteChat) -> str:
    if chat.waiting_for:
        return f"waiting for a device to hold {chat.waiting_for}"
    return "" if chat.expected_wait_s is None else f"waiting in line, about {chat.expected_wait_s:.0f} s"


class Replies:
    def __init__(
        self,
        role: Role,
        accounts: Accounts,
        quotas: Quotas,
        prompts: Prompts,
        admission: Admission,
        answers: Answers,
        checkpoints: Checkpoints,
        running: set[RemoteChat],
    ) -> None:
        self.account = accounts.named
        self._role, self._quotas, self._prompts, self._admission = role, quotas, prompts, admission
        self._answers, self._checkpoints, self._running = answers, checkpoints, running
        self._lines = weakref.WeakValueDictionary[str, asyncio.Lock]()

    def count_request(self, account: Account) -> None:
        self._quotas.count_request(account, time.monotonic())

    async def check(self, account: Account, request_id: str, request: Request, body: bytes) -> Heading:
        """Raises what no wait would mend. The heading is that of the serving version, and has no seed."""
        if (version := await patiently(self._role.serving)) is None:
            raise errors.unavailable("it has no model to serve yet")
        if not version.startswith(request.pinned_version or ""):
            raise errors.model_not_found(f"That version is not served. Version {version} is.")
        prompt = await self._prompts.prepare(request, account.name, len(body), version)
        name = prompt.vocabulary.model.manifest.name
        return Heading(
            request=request, request_id=request_id, created=0, model_name=name, version=version, seed=0
        )

    @contextlib.asynccontextmanager
    async def as_chat(self, ticket: Ticket) -> AsyncIterator[None]:
        """Waits in its account's line until that may run one more chat. One that has started goes on."""
        if ticket.has_started:
            account = Account(ticket.account, chats=0)
            self._quotas.open_chat(account, ticket.name.key)
        else:
            async with self._lines.setdefault(ticket.account, asyncio.Lock()):
                while not self._quotas.may_chat(account := await self.account(ticket.account)):
                    await asyncio.sleep(CHATS_POLL_S)
                self._quotas.open_chat(account, ticket.name.key)
        try:
            yield
        finally:
            self._quotas.leave(account, ticket.name.key)

    async def run(
        self, name: str, request_id: str, kind: Kind, body: bytes, progress: Progress, is_batch: bool = False
    ) -> Reply:
        account, key = await self.account(name), request_key(name, request_id)
        request, bill, chats = replace(parse_request(body, kind), stream=False), Bill(account, key), None
        try:
            asked = Asked(account, key, True, request, body, MAX_DEADLINE_S)
            admitted = await self._admission.admit(asked, bill)
            binding, chats, answers = admitted.binding, admitted.chats, admitted.answers
            if chats:
                with self._quotas.holding(account, key, admitted.weight):
                    answers = [await self._choice(admitted, index, progress) for index in range(chats.count)]
                    await self._answers.keep(key, binding, admitted.seal, answers, MAX_DEADLINE_S)
        finally:
            if chats:
                chats.close_all()
            self._quotas.settle(bill, chats.used_tokens if chats else 0, time.monotonic())
        heading = Heading(
            request=admitted.request,
            request_id=request_id,
            created=int(binding.created_s),
            model_name=binding.model_name,
            version=binding.version,
            seed=binding.seed,
        )
        return Reply(heading, answers)

    async def _choice(self, admitted: Admitted, index: int, progress: Progress) -> ChoiceAnswer:
        assert admitted.chats
        chat = admitted.chats.open(index)
        refund = chat.on_free

        def on_start(free_tokens: int) -> None:
            refund(free_tokens)
            progress.started.set()
            progress.wake()

        chat.on_piece, chat.on_free = progress.wake, on_start
        progress.transcript, progress.note = chat.transcript, partial(_note, chat)
        self._running.add(chat)
        try:
            with self._checkpoints.following(chat.key, admitted.seal, chat.progress):
                done = chat.begin()
                await chat.answered.wait()
                progress.on_taken()
                return await done
        finally:
            self._running.remove(chat)
            admitted.chats.close(index)
