"""Ends the connections that a ban covers, whether they came before it or after. No I/O."""

from collections.abc import Callable
from weakref import WeakKeyDictionary

from shoal.cluster.bans import Bans
from shoal.dispatch.devices.handshake import banned, rebound
from shoal.dispatch.session import Session
from shoal.system.addresses import Address
from shoal.wire.credentials import attestation_name


class BanEnforcer:
    def __init__(self, bans: Callable[[], Bans]) -> None:
        self._bans = bans
        self._sessions = WeakKeyDictionary[Session, Address]()

    def watch(self, session: Session, address: Address, now: float) -> None:
        """A new one has no id yet. The handshake judges that."""
        self._sessions[session] = address
        self._judge(session, address, now)

    def on_bans(self, now: float) -> None:
        for session, address in list(self._sessions.items()):
            self._judge(session, address, now)

    def _judge(self, session: Session, address: Address, now: float) -> None:
        if session.closed:
            return
        if self._bans().has_address(address):
            session.turn_away(banned(str(address)), now)
        elif session.device and session.device.id in self._bans().devices:
            session.turn_away(banned(session.device.id), now)
        elif (
            session.device and attestation_name(session.device.id, session.device.key) in self._bans().devices
        ):
            session.turn_away(rebound(session.device.id), now)
