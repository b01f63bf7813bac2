"""What a worker needs from the device that it runs on. The worker itself does no I/O."""

import logging
from collections.abc import Callable, Iterable, Mapping
from typing import Protocol, runtime_checkable

from shoal.errors import BadInput
from shoal.model.experts.expert import Slice
from shoal.wire.connection import Connection, Listener
from shoal.wire.messages import Offer

log = logging.getLogger(__name__)

NO_RESULT = b"", b""


class Broken(ConnectionError):
    """The download broke off, further on than it had begun."""


class Silent(ConnectionError):
    """The source gave nothing until the time ran out, as behind a firewall that drops packets."""


class Crawling(Silent):
    """The source gives next to nothing, or else this device's own line is that slow."""


class DiskFull(BadInput):
    """The slice would take the last of the disk."""


class SliceCache(Protocol):
    """The slices on this device."""

    @property
    def slices(self) -> Mapping[str, Slice]:
        """Those that are whole and checked, by hash."""

    def size_bytes(self, slice_hash: str) -> int: ...

    async def ask_for(self, offer: Offer, origin: str) -> None:
        """Raises OSError unless the slice's first byte comes."""

    async def fetch(self, offer: Offer, origin: str, on_progress: Callable[[int], None]) -> None:
        """Download a slice, or resume. Raises OSError or BadInput; may be cancelled."""

    def remove(self, slice_hash: str) -> None: ...

    async def recheck(self) -> None:
        """Hash every slice anew, and drop those that are damaged."""


@runtime_checkable
class HasFiles(Protocol):
    """A cache with each slice both in memory and on disk. So one can give up its file and go on serving."""

    def worth_deleting(self, spares: list[str], offer: Offer) -> list[str]:
        """Those that still have a file. Raises DiskFull if the slice would not fit even without them."""

    async def fetch_beside(
        self, leaving: Iterable[str], offer: Offer, origin: str, on_progress: Callable[[int], None]
    ) -> None:
        """Downloads and checks a slice's file in place of theirs. `fetch` then only loads it."""

    async def keep(self, wanted: Iterable[str]) -> None:
        """Writes the files back that these have given up."""


class Host(Protocol):
    @property
    def slice_cache(self) -> SliceCache: ...

    async def sleep(self, seconds: float) -> None: ...

    async def find_dispatchers(self) -> list[str]:
        """Ask a coordinator where to dial. Raises OSError."""

    async def dial(self, url: str, listener: Listener) -> Connection:
        """Raises OSError. Before this returns, the listener may hear a refusal, but nothing else."""

    def compute(self, slices: tuple[Slice, ...], work: bytes, done: Callable[[bytes, bytes], None]) -> None:
        """Call `done`, now or later, with the sums and the proofs or with NO_RESULT, or raise BadInput.

        Calls are computed in order.
        """


def compute(host: Host, slices: tuple[Slice, ...], work: bytes, done: Callable[[bytes, bytes], None]) -> None:
    """As the host does, but `done` is always called."""
    try:
        host.compute(slices, work, done)
    except BadInput as error:
        log.warning("could not compute a call: %s", error)
        done(*NO_RESULT)
