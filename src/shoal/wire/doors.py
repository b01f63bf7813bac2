"""Listening sockets whose connections may be served by another process."""

import socket
from collections.abc import Callable
from typing import Any

from shoal.system.addresses import EVERY_ADDRESS

Divert = Callable[[socket.socket], bool]  # It gets a new connection, and says whether it has taken that away.


class Port(socket.socket):
    divert: Divert

    def accept(self) -> tuple[socket.socket, Any]:
        connection, address = super().accept()
        if self.divert(connection):
            raise BlockingIOError
        return connection, address


class Door(socket.socket):
    """It passes for a listening socket, but another process sends it each connection, with one byte."""

    def listen(self, backlog: int = 0, /) -> None:
        pass

    def accept(self) -> tuple[socket.socket, Any]:
        if not (files := socket.recv_fds(self, 1, 1)[1]):
            raise BlockingIOError
        return socket.socket(fileno=files[0]), None


def open_port(host: str, port: int, divert: Divert) -> Port:
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    bound = socket.create_server((host, port), family=family, dualstack_ipv6=host == EVERY_ADDRESS)
    listening = Port(fileno=bound.detach())
    listening.divert = divert
    return listening
