"""Shortens a starting mongod's search for itself among the members.

Behind NAT or on a spare port no address is its own, so it dials each, and waits 30 s for a silent one.
No setting or command ends that wait, so the connection is shut for it. Linux lets a parent do that.
"""

import asyncio
import contextlib
import logging
import os
import socket
import sys
from collections.abc import Callable

import psutil

from shoal.store.replicas.settings import MemberAddress, MemberSettings
from shoal.system import libc

log = logging.getLogger(__name__)

LOOK_S = 1.0
PIDFD_OPEN, PIDFD_GETFD = 434, 438  # The system calls' numbers, on x86-64 and ARM alike.

Endpoint = tuple[str, int]


async def hasten(pid: int, settings: MemberSettings, is_searching: Callable[[], bool]) -> None:
    """It shuts at most one connection to each other member, and only one that has lasted a whole look."""
    others = [address for name, address in settings.members.items() if name != settings.name]
    before: set[tuple[Endpoint, Endpoint]] = set()
    try:
        while others:
            await asyncio.sleep(LOOK_S)
            dialled = {
                (each.laddr, each.raddr): each.fd for each in psutil.Process(pid).net_connections("tcp")
            }
            if not is_searching():
                return
            lasting = {ends: dialled[ends] for ends in dialled.keys() & before if ends[1]}
            for address in list(others) if lasting else ():
                theirs = await _endpoints(address) - await _endpoints(settings.address)
                for (local, remote), descriptor in lasting.items():
                    if remote in theirs and address in others and is_searching():
                        log.info("mongod does not wait for %s in its search for itself", address.mongod)
                        others.remove(address)
                        _shut(pid, descriptor, local)
            before = set(dialled)
    except (OSError, psutil.Error) as error:
        log.info("mongod's search for itself is left alone: %s", error)


async def _endpoints(address: MemberAddress) -> set[Endpoint]:
    with contextlib.suppress(socket.gaierror):
        found = await asyncio.get_running_loop().getaddrinfo(address.host, None, type=socket.SOCK_STREAM)
        return {(str(each[4][0]), address.mongod_port) for each in found}
    return set()


def _shut(pid: int, descriptor: int, local: Endpoint) -> None:
    if sys.platform != "linux":
        raise OSError("this system lends no process another's socket")
    process = libc.call("syscall", PIDFD_OPEN, pid, 0)
    try:
        lent = libc.call("syscall", PIDFD_GETFD, process, descriptor, 0)
    finally:
        os.close(process)
    try:
        connection = socket.socket(fileno=lent)
    except OSError:
        os.close(lent)
        raise
    with connection:
        if connection.getsockname()[:2] == local:  # The number may have gone to another since.
            connection.shutdown(socket.SHUT_RDWR)
