"""From a valid request to its binding, and to chats or stored answers. Or to a refusal."""

import asyncio
import contextlib
import functools
import hashlib
import time
from collections import Counter
from collections.abc import AsyncIterator, Iterator
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from shoal.allowance import Allowance
from shoal.cluster.role import MAP_TRUSTED_S, Role
from shoal.front import errors
from shoal.front.accounts.keys import Account
from shoal.front.accounts.quotas import Bill, Quotas
from shoal.front.accounts.shares import party_of
from shoal.front.engines.chat import ChatSurroundings, RemoteChat
from shoal.front.engines.choice import choose, mirror_of
from shoal.front.engines.isolation import Isolation
from shoal.front.engines.links import FOREIGN_OBSTACLE
from shoal.front.engines.old_versions import OldVersions
from shoal.front.errors import ApiError
from shoal.front.ids.answers import Answers
from shoal.front.ids.checkpoints import Checkpoints, ReplyProgress
from shoal.front.ids.records import CONFIRMING_REVISION, Binding, Records, patiently
from shoal.front.ids.sealing import Seal, Sealing
from shoal.front.requests.choice_chats import ChoiceChats
from shoal.front.requests.prompts import Prompt, Prompts
from shoal.front.weights import Weight, weigh, weigh_stored
from shoal.model.text.body import REVISION, Defaults, Request, parse_as_before
from shoal.model.text.fields import RequestError
from shoal.model.text.options import Options
from shoal.model.text.request import Resolved, choices, is_as_before, lowest_revision
from shoal.model.text.transcript import ChoiceAnswer, Transcript
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.store.base import StoreAway
from shoal.wire.chat_messages import Start

MIN_WAIT_S = 5.0  # With a shorter deadline, a request can't hope for an uncovered slice to be held.
SLOW_S = 0.5  # A request that takes longer to prepare has its id looked up meanwhile.
# Were every refused id looked up, a surge of refusals would overload the store too.
OVERLOAD_LOOKUPS, OVERLOAD_LOOKUPS_PER_S = 300, 10
FAILOVER_LOOKUPS = 5000  # More while a coordinator is lost: its chats all retry, just when room is short.


class Asked(NamedTuple):
    account: Account
    key: str  # Of the account and the request id.
    may_be_retry: bool  # False when the front made the id up.
    request: Request
    body: bytes
    deadline_s: float
    refusal: RequestError | None = None  # Then `request` is what earlier releases made of the body.


class Admitted(NamedTuple):
    request: Request  # As it was read when its id was bound.
    binding: Binding
    seal: Seal
    chats: ChoiceChats | None
    answers: list[ChoiceAnswer]  # In their place, if they are stored.
    weight: Weight
    claim: Binding | None = None  # What this attempt gives up if no engine takes it.


class _Bid(NamedTuple):
    """The outcome of proposing a binding."""

    binding: Binding
    is_new: bool
    seal: Seal
    prompt: Prompt
    unread_tokens: int


class _AlreadyBound(Exception):
    def __init__(self, binding: Binding) -> None:
        self.binding = binding


def _chat_key(asked: Asked, binding: Binding, index: int) -> bytes:
    bound = [asked.key, binding.content, binding.version, binding.seed]
    return hashlib.sha256(msgspec.json.encode([*bound, index] if index else bound)).digest()


def _may_free(asked: Asked, claim: Binding) -> bool:
    return asked.may_be_retry and claim.needs_confirming


def _as_answered(request: Request, binding: Binding) -> Request:
    """A response repeats its tools. Before 0.2.1, it had none if it could call none."""
    if binding.read_as or request.extras.may_call:
        return request
    return replace(request, extras=replace(request.extras, tools=None))


def _most_tokens(prompt: Prompt, resolved: Resolved) -> int:
    """That an engine is to send. Only a default `max_tokens` can be more than fits."""
    wanted = len(resolved.options.dictated) + resolved.max_tokens
    return min(wanted, prompt.context - len(resolved.prompt))


def _least_tokens(asked: Asked, resolved: Resolved) -> int:
    """That an engine must have room for. A reply of the default length moves on if it outgrows its engine."""
    return len(resolved.options.dictated) + (1 if asked.request.max_tokens is None else resolved.max_tokens)


def _weigh(asked: Asked, prompt: Prompt) -> Weight:
    lengths = [len(each.prompt) for each in prompt.batch]
    tokens = [_most_tokens(prompt, each) for each in prompt.batch]
    echoes = [each.echo for each in prompt.batch]
    return weigh(lengths, tokens, asked.request.extras.n, prompt.batch[0].options.logprobs, echoes)


class Admission:
    def __init__(
        self,
        role: Role,
        around: ChatSurroundings,
        records: Records,
        answers: Answers,
        checkpoints: Checkpoints,
        prompts: Prompts,
        quotas: Quotas,
        isolation: Isolation,
    ) -> None:
        self.retried_versions = Counter[str]()  # Those for which retries are being prepared.
        self.old_versions = OldVersions(role.settings.old_version_s)
        self._role, self._around, self._engines, self._records = role, around, around.engines, records
        self._checkpoints, self._prompts, self._quotas = checkpoints, prompts, quotas
        self._answers, self._isolation = answers, isolation
        self._sealing = Sealing(role.secrets.derive_all("content"), role.secret("seeds"))
        self._overload_lookups = Allowance(OVERLOAD_LOOKUPS, OVERLOAD_LOOKUPS_PER_S, time.monotonic())
        self._failover_lookups = Allowance(FAILOVER_LOOKUPS, OVERLOAD_LOOKUPS_PER_S, time.monotonic())

    async def admit(self, asked: Asked, bill: Bill) -> Admitted:
        """Most requests are new, so each is tried as new first, which costs one call to the store."""
        self._answers.check_room()
        try:
            bid = await self._bid(asked, bill)
        except (ApiError, RequestError) as refusal:
            return await self._admit_retry(asked, bill, await self._earlier_binding(asked, refusal), None)
        except _AlreadyBound as bound:
            return await self._admit_retry(asked, bill, bound.binding, None)
        if not bid.is_new:
            return await self._admit_retry(asked, bill, bid.binding, bid.prompt)
        chats = self._chats(asked, bill, bid.binding, bid.prompt, {})
        chats.open(0).unread_tokens = bid.unread_tokens
        return Admitted(
            asked.request, bid.binding, bid.seal, chats, [], _weigh(asked, bid.prompt), bid.binding
        )

    async def withdraw(self, asked: Asked, claim: Binding | None, is_late: bool = False) -> None:
        """For an attempt that no engine took. The last to withdraw frees the id.

        A late error does not wait for the store, since its time is up, or its front may be cut off.
        """
        if claim and _may_free(asked, claim):
            with contextlib.suppress(ApiError):
                await (self._records.void_later if is_late else self._records.void)(asked.key, claim)

    async def _admit_retry(
        self, asked: Asked, bill: Bill, binding: Binding, prompt: Prompt | None
    ) -> Admitted:
        as_sent = asked
        if binding.read_as < REVISION:
            as_read = parse_as_before(asked.body, asked.request.kind, binding.read_as)
            asked, prompt = asked._replace(request=as_read), None
        elif asked.refusal:
            raise asked.refusal
        request = asked.request.with_defaults(binding.defaults)
        seal = self._sealing.seal_of_retry(asked.key, request, binding.content)
        if seal is None or not binding.version.startswith(asked.request.pinned_version or ""):
            raise ApiError(409, "id_reused", "This Idempotency-Key was used for a different request.")
        may_come = not self._fronts_are_alike()  # Another release may yet run it, or store its answer.
        if answers := await self._stored_answers(asked, binding, seal):
            self._quotas.settle(bill, 0, time.monotonic())
            answered = _as_answered(asked.request, binding)
            return Admitted(answered, binding, seal, None, answers, weigh_stored(answers))
        self._refuse_beside_foreign()
        await self._check_runnable(binding.version)
        vocabulary = await self._prompts.load(binding.version)
        if not is_as_before(asked.request, vocabulary.text, binding.defaults.revision):
            if may_come:
                raise errors.other_release("this request's id was used at a coordinator of another release")
            raise errors.answer_changed()
        with self._keeping(binding.version):
            if prompt is None or prompt.vocabulary.model.version != binding.version:
                self._quotas.check_bill(bill, time.monotonic())
                prompt = await self._prepare(asked, binding.version)
            self._quotas.reserve(bill, prompt.tokens, time.monotonic(), len(prompt.batch))
            count = len(prompt.batch) * asked.request.extras.n
            keys = [_chat_key(asked, binding, index) for index in range(count)]
            found = await patiently(lambda: self._checkpoints.find(keys, seal))
            # What has tokens stays bound.
            claim = None if found else await self._records.confirm(asked.key, binding)
        if not (found or claim):
            return await self.admit(as_sent, bill)  # Its id has just been freed.
        try:
            await self._check_runnable(binding.version)  # All that may have taken seconds.
        except ApiError:
            await self.withdraw(asked, claim)
            raise
        chats = self._chats(asked, bill, binding, prompt, found)
        return Admitted(asked.request, binding, seal, chats, [], _weigh(asked, prompt), claim)

    async def _stored_answers(self, asked: Asked, binding: Binding, seal: Seal) -> list[ChoiceAnswer]:
        extras = asked.request.extras
        may_be_large = extras.n > 1 or len(asked.request.prompts) > 1 or extras.options.logprobs is not None
        async with self._quotas.loading(asked.account) if may_be_large else contextlib.nullcontext():
            return await self._answers.find(asked.key, binding, seal)

    async def _bid(self, asked: Asked, bill: Bill) -> _Bid:
        if asked.refusal:
            raise asked.refusal
        async with self._unless_bound(asked):
            await self._quotas.until_sure(bill)
            self._quotas.check_tokens(asked.account, time.monotonic())
            version, prompt = await self._prepare_to_bind(asked)
            await self._quotas.until_sure(bill)  # Nothing is awaited from here until it is charged.
        with self._quotas.holding(asked.account, asked.key, _weigh(asked, prompt)):
            pass  # A request that has no room binds no id.
        marks, manifest = prompt.marks[0], prompt.vocabulary.model.manifest
        length = len(prompt.batch[0].prompt) + _least_tokens(asked, prompt.batch[0])
        revision = self._revision_to_bind(asked, prompt)
        known = [engine for engine in self._engines.ranked(marks.opening) if engine.knows(revision)]
        ranked = [engine for engine in known if engine.fits(version, length)]
        wish = self._around.bulletins.wish(marks)
        if (engine := choose(ranked, wish)) is None:
            raise self._no_room()
        self._quotas.reserve(bill, prompt.tokens, time.monotonic(), len(prompt.batch))
        if asked.may_be_retry and self._fronts_are_alike():
            revision = max(revision, CONFIRMING_REVISION)  # An older front may only be away.
        defaults, mirror = Defaults.of(manifest, revision), mirror_of(engine, ranked)
        content = self._sealing.content(asked.key, asked.request.with_defaults(defaults))
        seed = self._sealing.seed(asked.key) if asked.request.seed is None else asked.request.seed
        proposal = Binding(
            content.hash,
            version,
            manifest.name,
            seed,
            time.time(),
            engine.name,
            mirror,
            defaults,
            read_as=REVISION,
        )
        # At once, so that prompts that come together, with one prefix, go to one engine.
        self._around.bulletins.place(marks, engine.name, mirror)
        unread_tokens = wish.new_tokens(engine)
        engine.reserve(unread_tokens)
        try:
            binding = await self._records.bind(asked.key, proposal)
        except (Exception, asyncio.CancelledError):
            if _may_free(asked, proposal):  # The write may yet take effect, though no engine will get it.
                await self._records.void_later(asked.key, proposal)
            raise
        finally:
            engine.release(unread_tokens)
        is_new = binding.is_same(proposal)  # If the write was repeated, a retry may have joined it.
        return _Bid(proposal if is_new else binding, is_new, content.seal, prompt, unread_tokens)

    @contextlib.asynccontextmanager
    async def _unless_bound(self, asked: Asked) -> AsyncIterator[None]:
        """A retry may need no prompt, or one of another version, which would retire meanwhile."""
        binding: Binding | None = None

        async def look_up() -> None:
            nonlocal binding
            await asyncio.sleep(SLOW_S)
            with contextlib.suppress(ApiError):
                if binding := await self._records.binding(asked.key):
                    timeout.reschedule(0)

        looking = asyncio.create_task(look_up()) if asked.may_be_retry else None
        try:
            async with asyncio.timeout(None) as timeout:
                yield
        except TimeoutError:
            if binding is None:
                raise
            raise _AlreadyBound(binding) from None
        finally:
            if looking:
                looking.cancel()

    @contextlib.contextmanager
    def _keeping(self, version: str) -> Iterator[None]:
        self.retried_versions[version] += 1
        try:
            yield
        finally:
            self.retried_versions -= Counter([version])

    async def _prepare_to_bind(self, asked: Asked) -> tuple[str, Prompt]:
        version = await self._version_to_bind(asked)
        prompt = await self._prepare(asked, version)
        old = self._version_to_stay_on(asked, version, prompt.tokens)
        while (better := await self._version_to_bind(asked, old)) != version:  # It may retire meanwhile.
            try:
                version, prompt = better, await self._prepare(asked, better)
            except RequestError:
                if better != old:
                    raise
                old = None
        return version, prompt

    def _version_to_stay_on(self, asked: Asked, serving: str, tokens: int) -> str | None:
        def ran_last_turn(version: str) -> bool:
            return self._around.bulletins.ran_last_turn(asked.account.name, version, asked.request)

        now_s = time.monotonic()
        old = next(filter(ran_last_turn, self._usable_old_versions(now_s)), None)
        if not old or asked.request.pinned_version or ran_last_turn(serving):
            return None
        return None if self.old_versions.should_move(old, tokens, self._engines.reached, now_s) else old

    def _usable_old_versions(self, now_s: float) -> list[str]:
        is_map_trusted = now_s - self._role.confirmed_at < MAP_TRUSTED_S
        return self.old_versions.usable(self._engines.reached, now_s) if is_map_trusted else []

    async def _version_to_bind(self, asked: Asked, old: str | None = None) -> str:
        """Refuses all that it can before any time goes into tokenizing."""
        version = await patiently(self._role.serving)
        has_room = self._engines.room > 0
        self._refuse_beside_foreign()
        if self._isolation.is_stranded:
            raise errors.cut_off()
        if self._role.uncovered and (not has_room or asked.deadline_s < MIN_WAIT_S):
            raise (
                errors.cut_off() if self._isolation.is_cut_off else errors.uncovered(self._role.uncovered[0])
            )
        if version is None:
            raise errors.unavailable("it has no model to serve yet")
        if not version.startswith(asked.request.pinned_version or ""):
            raise errors.model_not_found(f"That version is not served. Version {version} is.")
        if not has_room:
            raise self._no_room()
        return old if old and old in self._usable_old_versions(time.monotonic()) else version

    def _revision_to_bind(self, asked: Asked, prompt: Prompt) -> int:
        """An older front would end a retry of a later revision for good, so it gets the first attempt too."""
        revision = max(lowest_revision(asked.request, prompt.vocabulary.text), self._sealing.lowest_revision)
        if asked.may_be_retry and any(other < revision for other in self._other_revisions()):
            raise errors.other_release("until that ends, a request like this one needs an older coordinator")
        if self._engines.reached and not any(engine.knows(revision) for engine in self._engines.reached):
            raise errors.other_release("no engine of this release can be reached")
        return revision

    def _other_revisions(self) -> set[int]:
        """Those of the releases that serve beside this one, with fronts and engines of their own."""
        if self._role.map is None or self._fronts_are_alike():
            return set()
        return self._engines.revisions(self._role.map.revisions) - {REVISION}

    def _fronts_are_alike(self) -> bool:
        if (cluster_map := self._role.map) is None:
            return False
        revisions = {**cluster_map.revisions, **self._around.bulletins.revisions}
        return all(revisions.get(each.name) == REVISION for each in cluster_map.coordinators if each.url)

    def _refuse_beside_foreign(self) -> None:
        if self._engines.has_foreign:
            raise errors.unavailable(FOREIGN_OBSTACLE)

    def _no_room(self) -> ApiError:
        waits_s = [engine.load.retry_after_s for engine in self._engines.reached]
        return errors.overloaded(min(waits_s)) if waits_s else errors.unavailable("no engine can be reached")

    async def _prepare(self, asked: Asked, version: str) -> Prompt:
        return await self._prompts.prepare(asked.request, asked.account.name, len(asked.body), version)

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
        engine_lost = self._role.map is not None and len(self._engines.reached) < len(self._role.map.engines)
        return self._overload_lookups.spend(1, now_s) or (
            engine_lost and self._failover_lookups.spend(1, now_s)
        )

    async def _check_runnable(self, version: str) -> None:
        """This coordinator's map leaves out what is not ready here, so only the leader can say "gone"."""
        if self._is_runnable(version):
            return
        cause = f"it is still copying or checking version {version}"
        try:
            if version not in msgspec.json.decode(await self._role.status())["versions"]:
                raise errors.version_gone(version)
        except StoreAway:
            cause = f"no leader can be reached, to say whether version {version} may still run"
        if not self._is_runnable(version):  # A map may have come meanwhile.
            raise errors.unavailable(cause if self._role.map else "it is starting")

    def _is_runnable(self, version: str) -> bool:
        if self._role.map and version in self._role.map.closing:
            raise errors.unavailable(f"version {version} is about to retire")
        return self._role.map is not None and version in self._role.map.versions

    def _chats(
        self, asked: Asked, bill: Bill, binding: Binding, prompt: Prompt, found: dict[bytes, ReplyProgress]
    ) -> ChoiceChats:
        n = asked.request.extras.n
        party = party_of(asked.account.name)
        pack = functools.cache(Options.pack)  # A grammar can be long, and all choices share it.
        every = choices(prompt.batch, n, binding.seed)
        revision = lowest_revision(asked.request, prompt.vocabulary.text)

        def make(index: int) -> RemoteChat:
            resolved = every[index]
            assert resolved.seed is not None
            start = Start(
                stream=0,
                key=_chat_key(asked, binding, index),
                account=asked.account.name,
                version=binding.version,
                prompt=resolved.prompt,
                seed=resolved.seed,
                temperature=resolved.temperature,
                top_p=resolved.top_p,
                max_tokens=_most_tokens(prompt, resolved),
                reply=[],
                digest=FIRST_DIGEST,
                mirror=None,
                options=pack(resolved.options),
                party=party,
                revision=revision,
            )
            copies = (binding.engine, binding.mirror) if index < n else (None, None)
            progress = found.get(start.key) or ReplyProgress([], FIRST_DIGEST, *copies)
            transcript = Transcript(prompt.vocabulary, resolved)
            marks, least_tokens = prompt.marks[index // n], _least_tokens(asked, resolved)
            chat = RemoteChat(start, least_tokens, progress, marks, transcript, self._around)
            if index % n == 0:  # Each prompt was charged once.
                chat.on_free = functools.partial(self._quotas.refund, bill)
            return chat

        return ChoiceChats(len(every), make)
