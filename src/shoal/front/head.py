"""The answer to a HEAD has no body, on whichever route.

aiohttp gives every GET route a HEAD. It leaves out a whole response's body, but sends what a handler streams.
Its client would read that as the answer to its next request. So such a handler is stopped at its headers.
"""

from aiohttp import web
from aiohttp.typedefs import Handler

_IN_HANDLER = web.RequestKey("in_handler_of_head", bool)


class _HeadersReady(BaseException):
    """Like a cancellation, it passes through what handlers do about their failures."""

    def __init__(self, response: web.StreamResponse) -> None:
        self.response = web.Response(status=response.status, headers=response.headers)


@web.middleware
async def without_body(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.method != "HEAD":
        return await handler(request)
    request[_IN_HANDLER] = True
    try:
        return await handler(request)
    except _HeadersReady as ready:
        return ready.response
    finally:
        del request[_IN_HANDLER]


async def stop_at_headers(request: web.Request, response: web.StreamResponse) -> None:
    """The first of the app's `on_response_prepare`."""
    if _IN_HANDLER in request:
        raise _HeadersReady(response)
