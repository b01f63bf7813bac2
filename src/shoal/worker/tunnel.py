"""A plain WebSocket through a proxy's tunnel. aiohttp asks for a tunnel only under TLS."""

import asyncio
import base64
import http.client
import socket
from typing import Any
from urllib.parse import unquote, urlsplit

import aiohttp
from aiohttp.client_proto import ResponseHandler

TIMEOUT_S = 10.0


class Tunnel(aiohttp.BaseConnector):
    def __init__(self, proxy: str) -> None:
        super().__init__(force_close=True)
        self._via = urlsplit(proxy)

    async def _create_connection(self, req: aiohttp.ClientRequest, *_: Any, **__: Any) -> ResponseHandler:
        loop, tunnel = asyncio.get_running_loop(), await asyncio.to_thread(self._dig, req.host, req.port)
        return (await loop.create_connection(lambda: ResponseHandler(loop), sock=tunnel))[1]

    def _dig(self, host: str, port: int | None) -> socket.socket:
        """Raises OSError."""
        via, headers = self._via, {}
        if via.username:
            login = base64.b64encode(
                unquote(f"{via.username}:{via.password or ''}").encode("latin-1")
            ).decode()
            headers["Proxy-Authorization"] = f"Basic {login}"
        proxy = http.client.HTTPConnection(via.hostname or "", via.port, timeout=TIMEOUT_S)
        proxy.set_tunnel(host, port, headers)
        try:
            proxy.connect()
        except http.client.HTTPException as error:
            proxy.close()
            raise ConnectionError(f"the proxy's answer is no HTTP: {error!r}") from error
        tunnel: socket.socket = proxy.sock
        return tunnel
