"""Between an engine and a dispatcher. The engine dials. Bundle ids are the engine's own."""

from enum import IntEnum

import msgspec

from shoal.wire.peers import Message


class Priority(IntEnum):
    REPLY = 0  # Someone waits for this token now, so its rows leave at once.
    PROMPT = 2  # Its rows wait for a free holder, and fill batches.


class Attach(Message):
    """An engine's first message. It gets a `Health` at once, and a few times a second from then on."""


class Rows(Message, gc=False):
    """Routed rows of one layer, as `shoal.model.experts.work` lays them out."""

    bundle: int
    version: str
    cell: int  # Its id holds the layer.
    priority: Priority
    may_run_ahead: bool  # The engine takes a result before its check, and can roll it back.
    rows: bytes
    prompt_tokens: int = 0  # The new tokens of the whole prompt. A short one's rows go before a long one's.
    sent_at: float = 0.0  # On the engine's clock, which shows how long frames queue. 0 if it is sent again.
    is_batch: bool = False  # Nobody waits for it. Its priority is a prompt's, and it goes after those.


class Keep(Message, gc=False):
    """Only the first so many rows of an answered bundle still matter. Its verdict need not await the rest."""

    bundle: int
    rows: int


class Drop(Message, gc=False):
    bundle: int


class Echo(Message):
    """The dispatcher sends it back at once."""

    sent_at: float


class ExpertOutput(Message, tag="Mixed", gc=False):
    """The packed total of each row's experts. If it is not yet checked, a `Verdict` follows."""

    bundle: int
    checked: bool
    totals: bytes


class Verdict(Message, gc=False):
    """Whether every row of the bundle was right."""

    bundle: int
    right: bool


class Stuck(Message):
    """The bundle waits for a slice that has no holder here. Another dispatcher may have one."""

    bundle: int
    slice_name: str  # Empty if it waits no more.
    dropped: bool = False  # This dispatcher does not serve that cell and version, and keeps no bundle.


class CellHealth(msgspec.Struct, array_like=True):
    cell: int
    strength: int  # Leases of holders that count; 0 unless they cover a version's layer.
    reply_s: float  # What a reply's row would take if nothing queued.
    unit_s: float = 0.0  # The mean time of a holder's smallest call, weighted by how much each can carry.
    rows_per_s: float = 0.0  # What the holders could carry, for all engines together.
    backlog_s: float = 0.0  # The rows and proofs that wait here, if its holders did nothing else.
    fullness: float = 0.0  # The share of it that has been in use lately.
    busy: float = 0.0  # The dispatcher's own share of a core.
    queue_s: float = 0.0  # How long engines' frames have lately waited for it, or on their way.
    next_door_share: float = 0.0  # Of what the holders could carry: that of those within a millisecond.


class Health(Message):
    cells: list[CellHealth]
    starvation: int = 0  # How badly its machine keeps the dispatcher from running: 0, 1 or 2.


ToDispatcher = Attach | Rows | Keep | Drop | Echo
FromDispatcher = ExpertOutput | Verdict | Stuck | Health | Echo
