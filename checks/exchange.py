"""Sends one request for a reply over plain HTTP, and notes what comes back."""

import asyncio
from typing import Any

import aiohttp

from checks.records import Attempt, now_ms
from checks.stalls import Stalled, from_now, silence_timeout
from checks.web import CONNECT_S, NETWORK_ERRORS, own_port, read_object

SILENCE_S = 6.0  # Streams promise a comment every 2 to 3 s, and binding an id may take 5 s.
OVERDUE_S = 2.0
NO_TIMEOUT = aiohttp.ClientTimeout()


async def send(
    session: aiohttp.ClientSession,
    attempt: Attempt,
    key: str,
    stalled_ms: Stalled,
    hang_up_s: float | None = None,
) -> None:
    """`stalled_ms` says for how long this process has not run since. That is no part of a front's time."""
    headers = {"Idempotency-Key": attempt.id, "X-Deadline-Seconds": str(attempt.deadline_s)}
    if key:
        headers["Authorization"] = f"Bearer {key}"
    body = {"model": "any"} | attempt.content | {"stream": attempt.stream}
    url, overdue_s = f"{attempt.url}/v1/chat/completions", attempt.deadline_s + OVERDUE_S
    # One address's handshakes wait their turn, so a herd's may take until the deadline.
    connect_s = overdue_s if attempt.purpose == "herd" else CONNECT_S
    try:
        async with (
            asyncio.timeout(hang_up_s),
            silence_timeout(overdue_s, stalled_ms),
            silence_timeout(connect_s, stalled_ms, aiohttp.ConnectionTimeoutError) as lift,
            session.post(
                url, json=body, headers=headers, timeout=NO_TIMEOUT, trace_request_ctx={"on_connected": lift}
            ) as response,
        ):
            await _receive(response, attempt, stalled_ms)
    except NETWORK_ERRORS as error:
        attempt.detail = repr(error)[:120]
        if not attempt.endings:
            if type(error) is TimeoutError:
                attempt.outcome = "hung_up" if hang_up_s else "overdue"
            elif not isinstance(error, aiohttp.ClientConnectorError | aiohttp.ConnectionTimeoutError):
                attempt.outcome = "broken"
    attempt.ended, attempt.port = attempt.ended or now_ms(), own_port.get()


async def _receive(response: aiohttp.ClientResponse, attempt: Attempt, stalled_ms: Stalled) -> None:
    attempt.status, attempt.outcome = response.status, "broken"
    attempt.retry_after = "Retry-After" in response.headers
    if seed := response.headers.get("X-Seed"):
        attempt.seed = int(seed)
        attempt.named.append((response.headers.get("X-Request-Id", ""), attempt.seed))
    if response.content_type != "text/event-stream":
        _note(attempt, await response.read())
        return
    while True:
        try:
            async with silence_timeout(SILENCE_S, from_now(stalled_ms)):
                line = await response.content.readline()
        except TimeoutError:
            if not attempt.endings:
                attempt.outcome = "silent"
            return
        if not line.endswith(b"\n"):
            return
        attempt.queued |= line.startswith(b": waiting in line")
        if line.startswith(b"data:") and line[5:].strip() != b"[DONE]":
            _note(attempt, line[5:])


def text_of(choice: dict[str, Any]) -> str:
    """The content, and then each call's name and arguments."""
    message = choice["delta"] if "delta" in choice else choice["message"]
    calls = [call["function"] for call in message.get("tool_calls") or ()]
    return (message.get("content") or "") + "".join(
        each.get("name", "") + each["arguments"] for each in calls
    )


def logprobs_of(choice: dict[str, Any]) -> list[float]:
    """Each token's, and then its alternatives'."""
    tokens = (choice.get("logprobs") or {}).get("content") or ()
    return [each["logprob"] for token in tokens for each in (token, *token["top_logprobs"])]


def _note(attempt: Attempt, data: bytes) -> None:
    attempt.events_after_ending += bool(attempt.endings)
    try:
        event = read_object(data)
    except ValueError:
        event = {"error": {"not_json": data[:200].decode(errors="replace")}}
    if "error" in event:
        attempt.outcome, attempt.error, attempt.ended = "error", event["error"], now_ms()
        attempt.endings += 1
        return
    if event["system_fingerprint"] not in attempt.versions:
        attempt.versions.append(event["system_fingerprint"])
    if usage := event.get("usage"):
        attempt.prompt_tokens = usage["prompt_tokens"]
        attempt.cached_tokens = usage["prompt_tokens_details"].get("cached_tokens", 0)
    choice = event["choices"][0]
    if text := text_of(choice):
        attempt.text += text
        attempt.first_token = attempt.first_token or now_ms()
    attempt.logprobs += logprobs_of(choice)
    if choice.get("finish_reason"):
        attempt.outcome, attempt.finish_reason, attempt.ended = "done", choice["finish_reason"], now_ms()
        attempt.seed, attempt.digest = event["shoal"]["seed"], event["shoal"]["logits_digest"]
        attempt.named.append((event["shoal"]["request_id"], attempt.seed))
        attempt.endings += 1
