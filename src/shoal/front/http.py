"""What all routes share: JSON, errors as each API's objects, CORS, authority and bounded bodies."""

import contextlib
import logging
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler

from shoal.api.adapters import adapter_at
from shoal.errors import BadInput
from shoal.front import errors
from shoal.front.errors import ApiError
from shoal.ingress.sites import Sites
from shoal.model.format import Damaged
from shoal.process.logs import without_quotes
from shoal.runtime.silence import silence_timeout
from shoal.runtime.tracebacks import drop_locals
from shoal.store.base import StoreAway
from shoal.store.sound import is_damage
from shoal.text.fields import MAX_BODY_BYTES, Json, RequestError

log = logging.getLogger(__name__)

BODY_TIMEOUT_S = 30.0
SITES = web.AppKey("sites", Sites)
KEY_CHECK = web.AppKey[Callable[[str], Awaitable[object]]]("key check")
_AUTHORITY = web.RequestKey[Callable[[], Awaitable[object]]]("authority")

T = TypeVar("T")

_EXPOSED_HEADERS = "Retry-After, Server-Timing, X-Request-Id, X-Seed, X-Should-Retry, X-Stream-Early"
_PREFLIGHT = {
    "Access-Control-Allow-Methods": "GET, POST, DELETE",
    "Access-Control-Allow-Headers": "Authorization, *",
    "Access-Control-Max-Age": "86400",
}


log.addFilter(without_quotes)


def json_response(body: object, status: int = 200, headers: dict[str, str] | None = None) -> web.Response:
    data = msgspec.json.encode(body)
    return web.Response(body=data, status=status, headers=headers, content_type="application/json")


def error_body(request: web.Request, error: ApiError) -> Json:
    return error.shown or adapter_at(request.path).error_object(error.body())


def as_last_response(error: ApiError) -> bytes:
    """For a connection that aiohttp never sees."""
    body = msgspec.json.encode(error.body())
    headers = error.headers() | {
        "Content-Type": "application/json",
        "Content-Length": str(len(body)),
        "Connection": "close",
        "Access-Control-Allow-Origin": "*",
        "Access-Control-Expose-Headers": _EXPOSED_HEADERS,
    }
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"HTTP/1.1 {error.status} {HTTPStatus(error.status).phrase}\r\n{lines}\r\n".encode() + body


def api_key(request: web.Request) -> str:
    """As OpenAI's clients send it, or else as Anthropic's do."""
    scheme, _, key = request.headers.get("Authorization", "").partition(" ")
    return (key if scheme.lower() == "bearer" else request.headers.get("X-Api-Key", "")).strip()


async def authorize(request: web.Request, check: Callable[[str], Awaitable[T]]) -> T:
    """`check` raises unless the request's key is good. It is kept for `confirm`."""
    key = api_key(request)
    found = await check(key)
    request[_AUTHORITY] = lambda: check(key)
    return found


def was_authorized(request: web.Request) -> bool:
    return _AUTHORITY in request


async def confirm(request: web.Request) -> None:
    """Raises if the request's key has ended since `authorize`. It follows every long wait."""
    if check := request.get(_AUTHORITY):
        await check()


async def read_body(request: web.Request, max_bytes: int = MAX_BODY_BYTES) -> bytes:
    """A body counts only if the request's key is still good when it has come."""
    too_large = ApiError(413, "too_large", f"The body is larger than {max_bytes} bytes.")
    if (request.content_length or 0) > max_bytes:
        raise too_large
    if request.headers.get("Content-Encoding", "identity") != "identity":
        raise BadInput("a compressed body is not supported")
    body = bytearray()
    is_whole = request.content.is_eof
    was_whole = is_whole()
    try:
        async with contextlib.nullcontext() if was_whole else silence_timeout(BODY_TIMEOUT_S, is_whole):
            async for chunk in request.content.iter_any():
                if len(body) + len(chunk) > max_bytes:
                    raise too_large
                body += chunk
    except TimeoutError:
        raise ApiError(408, "slow_body", f"The body took over {BODY_TIMEOUT_S:g} s to arrive.") from None
    except (web.RequestPayloadError, HttpProcessingError):
        raise BadInput("the body does not match its Transfer-Encoding") from None
    if not was_whole:
        await confirm(request)
    return bytes(body)


async def read_json(request: web.Request, kind: type[T], max_bytes: int = MAX_BODY_BYTES) -> T:
    try:
        return msgspec.json.decode(await read_body(request, max_bytes) or b"{}", type=kind)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise BadInput(f"bad request: {str(error)[:300]}") from None


def as_api_error(failure: Exception) -> ApiError:
    match failure:
        case ApiError():
            return failure
        case RequestError():
            return ApiError(400, failure.code, str(failure), param=failure.param)
        case Damaged():
            return errors.unavailable("a file of the model is damaged, and awaits its repair")
        case BadInput():
            return ApiError(400, "bad_input", str(failure))
        case StoreAway() if is_damage(failure) or failure.__cause__:  # It may quote a path, a host or a key.
            log.info("a request needed the store: %s", str(failure))
            return errors.store_away(is_damage(failure))
        case StoreAway():
            return ApiError(503, "store_away", f"The store is away: {failure}.")
        case web.HTTPError():
            return ApiError(failure.status, failure.reason.lower().replace(" ", "_"), f"{failure.reason}.")
        case ConnectionError():
            return errors.unavailable("the connection was lost")
    log.error("a request failed", exc_info=failure)
    return ApiError(500, "internal", "The front failed. Its log has the cause.")


def refuse_proxied(request: web.Request) -> None:
    if refusal := request.app[SITES].proxy_refusal(request.headers.items()):
        raise ApiError(403, "origin_not_allowed", refusal)


def _keyless_refusal(request: web.Request) -> str | None:
    return request.app[SITES].refusal(request.headers.get("Host", ""), request.headers.get("Origin"))


def _site_refusal(request: web.Request) -> str | None:
    is_exempt = request.app[SITES].is_exempt(api_key(request), request.method == "OPTIONS")
    return None if is_exempt else _keyless_refusal(request)


async def _check_site(request: web.Request) -> None:
    """A key's seal outlasts its revocation. It lets another site's page read only the 401."""
    if refusal := _site_refusal(request):
        raise ApiError(403, "origin_not_allowed", refusal)
    if request.method != "OPTIONS" and _keyless_refusal(request):
        await request.app[KEY_CHECK](api_key(request))


@web.middleware
async def api_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        await _check_site(request)
        if request.method == "POST":
            refuse_proxied(request)
        if request.method == "OPTIONS":
            return web.Response(status=204, headers=_PREFLIGHT)
        return await handler(request)
    except Exception as failure:
        error = as_api_error(failure)
        drop_locals(failure)
        return json_response(error_body(request, error), error.status, error.headers())


async def add_common_headers(request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update({"X-Content-Type-Options": "nosniff", "Vary": "Origin"})
    allowed = "*" if request.app[SITES].allows_all else request.headers.get("Origin")
    if allowed and not _site_refusal(request):
        response.headers["Access-Control-Allow-Origin"] = allowed
        response.headers["Access-Control-Expose-Headers"] = _EXPOSED_HEADERS
