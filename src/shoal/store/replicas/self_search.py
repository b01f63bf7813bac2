"""Shortens a starting mongod's search for itself among the members.

Behind NAT or on a spare port no address is its own, so it dials each, and waits 30 s for a silent one.
No setting or command ends that wait, so the connection is shut for it. Linux lets a parent do that.
"""

import asyncio
import contextlib
import ctypes
import logging
import os
import socket
import sys
from collections.abc import Callable

import psutil

from shoal.store.replicas.settings import MemberAddress, MemberSettings

log = logging.getLogger(__name__)

LOOK_S = 1.0
PIDFD_GETFD = 438  # The system call's number, on x86-64 and ARM alike.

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
    if sys.platform != "linux" or not hasattr(os, "pidfd_open"):
        raise OSError("this system lends no process another's socket")
    process = os.pidfd_open(pid)
    try:
        lent = ctypes.CDLL(None, use_errno=True).syscall(PIDFD_GETFD, process, descriptor, 0)
    finally:
        os.close(process)
    if lent < 0:
        raise OSError(number := ctypes.get_errno(), os.strerror(number))
    try:
        connection = socket.socket(fileno=lent)
    except OSError:
        os.close(lent)
        raise
    with connection:
        if connection.getsockname()[:2] == local:  # The number may have gone to another since.
            connection.shutdown(socket.SHUT_RDWR)
