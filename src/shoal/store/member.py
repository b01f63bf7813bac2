"""A member of the replica set: the start gate and its mongod."""

from shoal.store.mongo import MongoStore
from shoal.store.settings import Address, MemberSettings, TlsFiles

__all__ = ["Address", "MemberSettings", "TlsFiles", "connect", "run_member"]


def connect(settings: MemberSettings) -> MongoStore:
    """A client of the replica set, for members and other coordinators alike."""
    raise NotImplementedError


async def run_member(settings: MemberSettings) -> None:
    """Run the gate and its mongod until cancelled."""
    raise NotImplementedError
