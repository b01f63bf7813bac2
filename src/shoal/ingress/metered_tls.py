"""TLS whose work is shown to a meter. The event loop does that work before any protocol hears of it."""

import ssl
from contextvars import ContextVar
from typing import Any, Protocol, Self

from shoal.ingress.own_cpu import own_cpu_s

FIRST_FLIGHT_STEPS = 2  # The loop tries a handshake once with no bytes, and then with the whole hello.


class Meter(Protocol):
    """Each call may raise an `OSError`, which ends the connection."""

    def may_decrypt(self) -> bool: ...
    def on_decrypted(self, cpu_s: float, size_bytes: int) -> None: ...
    def before_second_flight(self) -> None: ...
    def on_flight(self, cpu_s: float, is_second_hello: bool) -> None: ...


METER: ContextVar[Meter] = ContextVar("meter")  # Of the connection that the current task opens.


class MeteredTls(ssl.SSLObject):
    _meter: Meter
    _steps = 0

    def __new__(cls) -> Self:
        self = super().__new__(cls)
        self._meter = METER.get()
        return self

    def do_handshake(self) -> None:
        self._steps += 1
        # An ordinary client's second flight ends the handshake.
        if is_second_hello := self._steps > FIRST_FLIGHT_STEPS:
            self._meter.before_second_flight()
        began_s = own_cpu_s()
        try:
            super().do_handshake()
            is_second_hello = False
        finally:
            self._meter.on_flight(own_cpu_s() - began_s, is_second_hello)

    def read(self, most: int = 1024, buffer: Any = None, /) -> Any:
        if not self._meter.may_decrypt():
            raise ssl.SSLWantReadError(ssl.SSL_ERROR_WANT_READ, "it waits for its turn")
        began_s, got = own_cpu_s(), b""
        try:
            got = super().read(most, buffer)
            return got
        finally:
            size_bytes = got if isinstance(got, int) else len(got)
            self._meter.on_decrypted(own_cpu_s() - began_s, size_bytes)
