"""From a valid request to its binding, and to a chat or a stored answer. Or to a refusal."""

import contextlib
import hashlib
import secrets
import time
from typing import NamedTuple

import msgspec

from shoal.allowance import Allowance
from shoal.cluster.role import Role
from shoal.front import errors
from shoal.front.chat import Chat
from shoal.front.checkpoints import Checkpoints, Progress
from shoal.front.choice import choose, mirror_of
from shoal.front.engines import Engines
from shoal.front.errors import ApiError
from shoal.front.prompts import Prompt, Prompts
from shoal.front.records import Answer, Binding, Records, patiently
from shoal.front.traffic import Traffic
from shoal.model.text.request import Request, RequestError
from shoal.model.text.sampling import FIRST_DIGEST
from shoal.store.base import StoreAway
from shoal.wire.chat_messages import Start

MIN_WAIT_S = 5.0  # With a shorter deadline, a request can't hope for an uncovered slice to be held.
OPENING_LENGTH = 1024  # Of a plain prompt, in characters or tokens.
SEED_BITS = 53  # JavaScript holds no larger integer.
# Were every refused id looked up, a surge of refusals would overload the store too.
OVERLOAD_LOOKUPS, OVERLOAD_LOOKUPS_PER_S = 300, 10
FAILOVER_LOOKUPS = 5000  # More while a coordinator is lost: its chats all retry, just when room is short.

_pack = msgspec.json.encode  # Unlike MessagePack, it takes any integer that a client may send.


class Asked(NamedTuple):
    account: str
    key: str  # Of the account and the request id.
    may_be_retry: bool  # False when the front made the id up.
    request: Request
    size_bytes: int
    deadline_s: float


def affinity(asked: Asked) -> bytes:
    """The same for every turn of a conversation, and different for those that share a system prompt."""
    messages = asked.request.messages
    first_user = next((i for i, message in enumerate(messages) if message["role"] == "user"), len(messages))
    opening = messages[: first_user + 1] or asked.request.prompt[:OPENING_LENGTH]
    return hashlib.blake2b(_pack([asked.account, opening]), digest_size=16).digest()


def _chat_key(asked: Asked, binding: Binding) -> bytes:
    return hashlib.sha256(_pack([asked.key, binding.content, binding.version, binding.seed])).digest()


class Admission:
    def __init__(
        self,
        role: Role,
        engines: Engines,
        records: Records,
        checkpoints: Checkpoints,
        prompts: Prompts,
        traffic: Traffic,
    ) -> None:
        self._role, self._engines, self._records = role, engines, records
        self._checkpoints, self._prompts, self._traffic = checkpoints, prompts, traffic
        self._content_secret = role.secret("content")
        self._overload_lookups = Allowance(OVERLOAD_LOOKUPS, OVERLOAD_LOOKUPS_PER_S, time.monotonic())
        self._failover_lookups = Allowance(FAILOVER_LOOKUPS, OVERLOAD_LOOKUPS_PER_S, time.monotonic())

    async def admit(self, asked: Asked) -> tuple[Binding, Chat | Answer]:
        """Most requests are new, so each is tried as new first, which costs one call to the store."""
        content, opening = self._content_hash(asked), affinity(asked)
        prompt = None
        try:
            proposal, binding, prompt = await self._bind(asked, content, opening)
            if binding == proposal:
                return binding, self._chat(asked, binding, opening, prompt, None)
        except (ApiError, RequestError) as refusal:
            binding = await self._earlier_binding(asked, refusal)
        if binding.content != content:
            raise ApiError(409, "id_reused", "This Idempotency-Key was used for a different request.")
        if answer := await self._records.answer(asked.key, binding):
            return binding, answer
        await self._check_runnable(binding.version)
        if prompt is None or prompt.model.version != binding.version:
            prompt = await self._prompts.resolve(asked.request, asked.size_bytes, binding.version)
        progress = await patiently(lambda: self._checkpoints.find(_chat_key(asked, binding)))
        return binding, self._chat(asked, binding, opening, prompt, progress)

    def _content_hash(self, asked: Asked) -> bytes:
        """Of the request before it is tokenized, so that a publish can't change it.

        It is keyed, so that the store alone can't confirm a guess at a prompt.
        """
        r = asked.request
        messages = [(message["role"], message["content"]) for message in r.messages]
        content = [asked.key, messages, r.prompt, r.temperature, r.top_p, r.max_tokens, r.stop, r.seed]
        return hashlib.blake2b(_pack(content), key=self._content_secret, digest_size=16).digest()

    async def _bind(self, asked: Asked, content: bytes, opening: bytes) -> tuple[Binding, Binding, Prompt]:
        version = await patiently(self._role.serving)
        ranked = self._engines.ranked(opening)
        engine = choose(ranked)
        if self._role.uncovered and (engine is None or asked.deadline_s < MIN_WAIT_S):
            raise errors.uncovered(self._role.uncovered[0])
        if version is None:
            raise errors.unavailable("it has no model to serve yet")
        if engine is None:
            raise errors.overloaded() if ranked else errors.unavailable("no engine can be reached")
        engine.reserve()
        try:
            prompt = await self._prompts.resolve(asked.request, asked.size_bytes, version)
            seed = secrets.randbits(SEED_BITS) if asked.request.seed is None else asked.request.seed
            name, mirror = prompt.model.manifest.name, mirror_of(engine, ranked)
            proposal = Binding(content, version, name, seed, time.time(), engine.name, mirror)
            return proposal, await self._records.bind(asked.key, proposal), prompt
        finally:
            engine.release()

    async def _earlier_binding(self, asked: Asked, refusal: ApiError | RequestError) -> Binding:
        """What refuses a new request does not refuse one that was accepted before."""
        store_failed = isinstance(refusal, ApiError) and refusal.code == "store_away"
        if not asked.may_be_retry or store_failed:
            raise refusal
        overloaded = isinstance(refusal, ApiError) and refusal.status == 429
        if overloaded and not self._may_look_up(time.monotonic()):
            raise refusal
        if binding := await self._records.binding(asked.key):
            return binding
        raise refusal

    def _may_look_up(self, now_s: float) -> bool:
        engine_lost = self._role.map is not None and self._engines.up < len(self._role.map.engines)
        return self._overload_lookups.spend(1, now_s) or (
            engine_lost and self._failover_lookups.spend(1, now_s)
        )

    async def _check_runnable(self, version: str) -> None:
        if self._role.map and version in self._role.map.versions:
            return
        # This coordinator's map leaves out what it is still copying, so only the leader can say "gone".
        with contextlib.suppress(StoreAway):
            if version not in msgspec.json.decode(await self._role.status())["versions"]:
                raise errors.version_gone(version)
        raise errors.unavailable(f"it does not have version {version} yet")

    def _chat(
        self, asked: Asked, binding: Binding, opening: bytes, prompt: Prompt, progress: Progress | None
    ) -> Chat:
        resolved = prompt.resolved
        start = Start(
            stream=0,
            key=_chat_key(asked, binding),
            account=asked.account,
            version=binding.version,
            prompt=resolved.prompt,
            seed=binding.seed,
            temperature=resolved.temperature,
            top_p=resolved.top_p,
            max_tokens=resolved.max_tokens,
            reply=[],
            digest=FIRST_DIGEST,
            mirror=binding.mirror,
        )
        reply = prompt.text.reply(resolved.stop, resolved.max_tokens)
        progress = progress or Progress([], FIRST_DIGEST, binding.engine, binding.mirror)
        return Chat(start, progress, opening, reply, self._engines, self._traffic)
