"""Shoal's own client. It takes a request from coordinator to coordinator until it has the answer.

A front enforces deadlines, but a dead or frozen one can't. So this client gives up on a silent
stream, sends the request elsewhere under the same id, and skips the text that it already has.
"""

import asyncio
import contextlib
import copy
import random
import time
import uuid
from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeVar

import aiohttp
import msgspec

from shoal.wire.bearer import bearer

DEFAULT_URL = "http://127.0.0.1:8600"
DEFAULT_DEADLINE_S = 1800.0  # Since a reply last made progress.
MAX_DEADLINE_S = 86_400.0
TIMEOUT_S = 6.0  # Three missed keep-alives, and longer than a front waits for its store.
LAST_TRY_S = 5.0  # A front's error comes up to so long before the deadline.
UPLOAD_S = 30.0  # What a front gives a body.
SMALL_BODY_BYTES = 16 << 10
FIRST_BACKOFF_S = 0.25
MAX_BACKOFF_S = 8.0
MAX_EVENT_BYTES = 1 << 20
# Asks for a stream that opens in the front's line. Its headers then come as comments.
EARLY_HEADER = "X-Stream-Early"
FINAL_STATUSES = frozenset({400, 401, 403, 404, 405, 409, 410, 413, 422, 504})

_UNFINISHED = "no coordinator finished the reply"

T = TypeVar("T")


class RequestFailed(Exception):
    """`status` is the error's HTTP status, or None if the coordinator gave none."""

    def __init__(self, message: str, status: int | None = None, retry_after_s: float = 0.0) -> None:
        super().__init__(message)
        self.status = status
        self.retry_after_s = retry_after_s


class FellSilent(RequestFailed):
    """Neither text nor keep-alives came for too long."""


class _Uncovered(RequestFailed):
    """A front waited for a holder until the reply's deadline."""


class _NotFromShoal(RequestFailed):
    """A status without Shoal's error. A proxy's refusal says nothing of the other fronts."""


class SecondAnswer(Exception):
    """A retry contradicted text that had already arrived, which a cluster promises never to do."""


class _CallerFailed(Exception):
    """Carries what a callback raised past the code that would take it for the coordinator's failure."""

    def __init__(self, error: Exception) -> None:
        self.error = error


class Provenance(msgspec.Struct):
    request_id: str
    seed: int
    logits_digest: str


class PromptDetails(msgspec.Struct, frozen=True):
    cached_tokens: int | None = None


class Usage(msgspec.Struct):
    prompt_tokens: int
    prompt_tokens_details: PromptDetails = PromptDetails()


@dataclass(slots=True)
class Attempt:
    """One HTTP request, and all that came back. Times are on `time.monotonic`."""

    url: str
    started_s: float = field(default_factory=time.monotonic)
    accepted_s: float | None = None
    ended_s: float | None = None
    seed: int | None = None  # Known from the start, also if the cluster drew it.
    version: str | None = None
    pieces: list[str] = field(default_factory=list)
    finish_reason: str | None = None
    receipt: Provenance | None = None
    error: RequestFailed | None = None
    note: str | None = None  # Why no text comes just now, in the front's words.
    events: int = 0
    usage: Usage | None = None  # If the body's `stream_options` ask for it.

    @property
    def text(self) -> str:
        return "".join(self.pieces)


class _Delta(msgspec.Struct):
    content: str | None = None
    reasoning_content: str | None = None
    tool_calls: list[msgspec.Raw] | None = None


class _Choice(msgspec.Struct):
    index: int = 0
    delta: _Delta | None = None
    text: str | None = None
    finish_reason: str | None = None


class _Error(msgspec.Struct):
    message: str
    status: int | None = None
    code: object = None


class _Event(msgspec.Struct):
    choices: list[_Choice] = []
    system_fingerprint: str | None = None
    shoal: Provenance | None = None
    usage: Usage | None = None
    error: _Error | None = None


_decode_event = msgspec.json.Decoder(_Event).decode


def _ignore(_: object) -> None:
    pass


def _marking_errors(callback: Callable[[T], None]) -> Callable[[T], None]:
    def call(value: T) -> None:
        try:
            callback(value)
        except Exception as error:
            raise _CallerFailed(error) from error

    return call


async def refusal(response: aiohttp.ClientResponse) -> RequestFailed:
    """The error that a response other than 200 carries."""
    try:
        error = _decode_event(await response.read()).error
    except msgspec.DecodeError:
        error = None  # A proxy's page.
    message = error.message if error else f"{response.url} answered {response.status} {response.reason}"
    retry_after = response.headers.get("Retry-After", "")
    retry_after_s = float(retry_after) if retry_after.isdecimal() else 0.0
    if error and error.status == response.status:
        return RequestFailed(message, response.status, retry_after_s)
    status = None if response.status == 504 else response.status  # A proxy's is no deadline.
    return _NotFromShoal(message, status, retry_after_s)


class Client:
    """`session` needs a connector without a limit if there are to be over 100 streams at once."""

    def __init__(
        self,
        session: aiohttp.ClientSession,
        urls: Sequence[str],
        api_key: str | None = None,
        *,
        timeout_s: float = TIMEOUT_S,
        rng: random.Random | None = None,
        proxy_for: Callable[[str], str | None] = _ignore,
        vet: Callable[[str], Awaitable[None]] | None = None,
    ) -> None:
        """`vet` gets each URL before anything is sent there. Its OSError fails that attempt."""
        self._vet = vet
        self.urls = [url.rstrip("/") for url in urls]
        self._session = session
        self._headers = {"Content-Type": "application/json", **bearer(api_key)}
        self._timeout_s, self._proxy_for = timeout_s, proxy_for
        self._rng = rng or random.Random()

    async def complete(
        self,
        body: dict[str, Any],
        on_text: Callable[[str], None] = _ignore,
        *,
        request_id: str | None = None,
        deadline_s: float | None = None,
        first: int = 0,
        on_attempt: Callable[[Attempt], None] = _ignore,
    ) -> Attempt:
        """Stream an OpenAI request, starting at `urls[first]`, and return the attempt that finished it.

        `on_text` gets each piece of text once. `on_attempt` gets each attempt as it begins, and
        the attempt is filled in as it goes. Raises `RequestFailed`, with 504 at the deadline,
        and whatever those two raise. Without `deadline_s`, it goes on while the reply makes progress.
        """
        request_id = request_id or uuid.uuid4().hex
        body = copy.deepcopy(body)  # The caller may add the reply to its messages meanwhile.
        transcript = _Transcript(_marking_errors(on_text))
        clock, most_events = asyncio.get_running_loop().time, 0
        allowed_s = DEFAULT_DEADLINE_S if deadline_s is None else deadline_s
        deadline, latest = clock() + allowed_s, clock() + MAX_DEADLINE_S
        failures, unanswered, barred, cause = 0, 0, 0, _UNFINISHED
        try:
            async with asyncio.timeout_at(deadline) as timeout:
                while True:
                    attempt = Attempt(self.urls[(first + failures) % len(self.urls)])
                    _marking_errors(on_attempt)(attempt)
                    transcript.rewind()
                    left_s = None if deadline_s is None else max(deadline - clock(), 0.001)
                    if deadline_s is None:  # The front ends an attempt that is stuck.
                        timeout.reschedule(latest)
                    # A slow upload looks like silence, so it gets its time once all have seemed silent.
                    upload_s = UPLOAD_S if unanswered >= len(self.urls) else 0.0
                    await self._attempt(attempt, body, request_id, left_s, transcript.add, upload_s)
                    unanswered += isinstance(attempt.error, FellSilent) and attempt.accepted_s is None
                    if attempt.error is None:
                        transcript.finish()
                        return attempt
                    if attempt.error.status == 504 and failures and left_s is not None:
                        # Its message names only what was left of the deadline, which may have been nothing.
                        cause = cause if left_s <= LAST_TRY_S and not attempt.pieces else _UNFINISHED
                        raise TimeoutError
                    if isinstance(attempt.error, _Uncovered) and deadline_s is None:
                        cause = str(attempt.error)
                        raise TimeoutError
                    is_final = attempt.error.status in FINAL_STATUSES
                    barred = barred + 1 if is_final else 0  # At so many fronts in a row.
                    if is_final and (
                        barred == len(self.urls) or not isinstance(attempt.error, _NotFromShoal)
                    ):
                        raise attempt.error
                    if deadline_s is None and attempt.events > most_events:
                        most_events, deadline = attempt.events, min(clock() + allowed_s, latest)
                    timeout.reschedule(deadline)
                    failures, cause = failures + 1, str(attempt.error)
                    await asyncio.sleep(self._backoff_s(failures, attempt.error))
        except _CallerFailed as failed:
            raise failed.error from failed.error.__cause__
        except TimeoutError:
            raise RequestFailed(f"the deadline of {allowed_s:g} s has passed: {cause}", 504) from None

    async def attempt(
        self,
        attempt: Attempt,
        body: dict[str, Any],
        request_id: str,
        deadline_s: float,
        on_text: Callable[[str], None] = _ignore,
    ) -> None:
        """Try once, at `attempt.url`. Afterwards the attempt has a `finish_reason` or an `error`."""
        try:
            await self._attempt(attempt, body, request_id, deadline_s, _marking_errors(on_text))
        except _CallerFailed as failed:
            raise failed.error from failed.error.__cause__

    async def _attempt(
        self,
        attempt: Attempt,
        body: dict[str, Any],
        request_id: str,
        deadline_s: float | None,
        on_text: Callable[[str], None],
        upload_s: float = 0.0,
    ) -> None:
        url = attempt.url + ("/v1/chat/completions" if "messages" in body else "/v1/completions")
        headers = {**self._headers, "Idempotency-Key": request_id, EARLY_HEADER: "1"}
        if deadline_s is not None:
            headers["X-Deadline-Seconds"] = f"{deadline_s:.3f}"
        data = msgspec.json.encode({**body, "stream": True})
        status_s = self._timeout_s + upload_s * (len(data) > SMALL_BODY_BYTES)
        timeout = aiohttp.ClientTimeout(sock_read=status_s)
        try:
            async with asyncio.timeout(status_s):
                if self._vet:
                    await self._vet(attempt.url)
                response = await self._session.post(
                    url,
                    data=data,
                    headers=headers,
                    timeout=timeout,
                    proxy=self._proxy_for(url),
                    raise_for_status=False,
                )
            if response.connection and response.connection.protocol:
                response.connection.protocol.read_timeout = self._timeout_s
            async with response:
                if response.status != 200:
                    raise await refusal(response)
                if EARLY_HEADER not in response.headers:
                    _accept(attempt, response.headers.get("X-Seed", ""))
                await _read_events(response, attempt, on_text)
        except RequestFailed as error:
            attempt.error = error
        except (aiohttp.ClientError, OSError, msgspec.DecodeError) as error:
            if attempt.finish_reason is None:
                attempt.error = (
                    FellSilent(f"{attempt.url} fell silent")
                    if isinstance(error, TimeoutError)
                    else RequestFailed(f"{attempt.url} failed: {error}")
                )
        finally:
            attempt.ended_s = time.monotonic()

    def _backoff_s(self, failures: int, error: RequestFailed) -> float:
        rounds, rest = divmod(failures, len(self.urls))
        if rest and error.status != 429:
            return self._rng.uniform(0, FIRST_BACKOFF_S)  # The next coordinator may well be fine.
        backoff_s = min(FIRST_BACKOFF_S * 2.0 ** min(rounds, 10), MAX_BACKOFF_S)
        is_for_one = isinstance(error, _NotFromShoal) and len(self.urls) > 1  # Others may be back sooner.
        return max(0.0 if is_for_one else error.retry_after_s, backoff_s) * self._rng.uniform(1, 1.5)


class _Transcript:
    """The text so far. Every attempt starts from the beginning, and only what is new is passed on."""

    def __init__(self, on_text: Callable[[str], None]) -> None:
        self._on_text = on_text
        self._pieces: list[str] = []
        self._to_skip = ""

    def rewind(self) -> None:
        self._to_skip = "".join(self._pieces)

    def finish(self) -> None:
        if self._to_skip:
            raise SecondAnswer(f"a retry ended before {self._to_skip!r}")

    def add(self, piece: str) -> None:
        if self._to_skip:
            overlap = min(len(piece), len(self._to_skip))
            if piece[:overlap] != self._to_skip[:overlap]:
                raise SecondAnswer(f"a retry sent {piece!r} in place of {self._to_skip[:overlap]!r}")
            self._to_skip, piece = self._to_skip[overlap:], piece[overlap:]
        if piece:
            self._pieces.append(piece)
            self._on_text(piece)


def _accept(attempt: Attempt, seed: str | bytes) -> None:
    attempt.accepted_s = time.monotonic()
    with contextlib.suppress(ValueError):
        attempt.seed = int(seed)


async def _read_events(
    response: aiohttp.ClientResponse, attempt: Attempt, on_text: Callable[[str], None]
) -> None:
    partial, retry_after_s = b"", 0.0
    while data := await response.content.readany():
        *lines, partial = (partial + data).split(b"\n")
        if len(partial) > MAX_EVENT_BYTES:
            raise RequestFailed(f"{attempt.url} sent an event of over {MAX_EVENT_BYTES} bytes")
        for line in lines:
            if line.startswith(b"data: {"):
                _take_event(_decode_event(line[6:]), attempt, on_text, retry_after_s)
            elif line.startswith(b": waiting"):
                attempt.note = line[2:].decode(errors="replace")
            elif line.startswith(b": X-Seed: "):
                _accept(attempt, line.split()[-1])
            elif line.startswith(b": Retry-After: ") and (value := line.split()[-1]).isdigit():
                retry_after_s = float(value)
    if attempt.finish_reason is None:
        raise RequestFailed(f"{attempt.url} ended the stream before the reply was finished")


def _take_event(
    event: _Event, attempt: Attempt, on_text: Callable[[str], None], retry_after_s: float
) -> None:
    if event.error:
        kind = _Uncovered if event.error.code == "slice_uncovered" and attempt.events else RequestFailed
        raise kind(event.error.message, event.error.status, retry_after_s)
    attempt.version = event.system_fingerprint
    attempt.events += 1
    attempt.usage = event.usage
    for choice in event.choices:
        if choice.index:
            raise RequestFailed("this client follows one choice, so it takes neither `n` nor a batch", 400)
        if choice.delta and choice.delta.tool_calls:
            raise RequestFailed("this client follows text, so it can't pass on a call of `tools`", 400)
        attempt.note = "thinking" if choice.delta and choice.delta.reasoning_content else None
        if piece := choice.delta.content if choice.delta else choice.text:
            attempt.pieces.append(piece)
            on_text(piece)
        if choice.finish_reason:
            attempt.finish_reason, attempt.receipt = choice.finish_reason, event.shoal
