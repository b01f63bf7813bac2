"""One attempt at a request, and who hears its reply. Neither knows of HTTP."""

import enum
import math
from collections.abc import Container

from shoal.api.completion import Heading
from shoal.front import errors
from shoal.front.accounts.keys import Account
from shoal.front.charges import Meter
from shoal.front.engines.chat import OnPiece, RemoteChat, Status
from shoal.front.errors import ApiError
from shoal.front.fleets.choice import Home, Wish
from shoal.front.ids.records import request_key
from shoal.front.ids.signed import NONCE_BYTES, SignedId, new_nonce
from shoal.front.requests.trace import Trace
from shoal.front.weights import Weight
from shoal.text.body import Request
from shoal.text.fields import RequestError
from shoal.text.transcript import ChoiceAnswer, Transcript


class Step(enum.Enum):
    """What an attempt waits for, in the order in which a new one does."""

    LOOKUP = "the store, to look its id up"
    PROMPT = "its prompt to be tokenized and checked"
    ENGINE = "an engine to take it"
    BINDING = "the store, to bind its id"
    QUEUE = "its turn in an engine's line"
    PREFILL = "its prompt to be read"
    DECODE = "its next token"
    READER = "its client to read"
    SAVING = "the store, to keep its answer"


_WAITS = {step: step.name.lower() for step in Step}


def shown_nonce(account: Account, request_id: str) -> str:
    """The same for all attempts at a request. A signed id carries that of its first, and not what gave it."""
    signed = SignedId.read(request_id)
    return signed.nonce if signed else request_key(account.name, request_id)[: 2 * NONCE_BYTES]


def quota_key(account: Account, request_id: str) -> str:
    return f"{shown_nonce(account, request_id)} {account.name}"


class Attempt:
    def __init__(
        self,
        account: Account,
        request_id: str | None,
        request: Request,
        body: bytes,
        deadline_s: float,
        ends_s: float,
        trace: Trace,
        *,
        is_batch: bool = False,
        is_job: bool = False,
        nonce: str | None = None,
        refusal: RequestError | None = None,
    ) -> None:
        self.account, self.request, self.body, self.is_batch = account, request, body, is_batch
        self.is_job = is_job  # A background response.
        self.request_id = request_id  # Without one, the front makes one from the nonce.
        self.nonce, self.trace = nonce or new_nonce(), trace
        self.deadline_s, self.ends_s = deadline_s, ends_s  # How long it was given, and when that is up.
        self.refusal = refusal  # Of its body, by this release. Then `request` is as earlier ones read it.
        self.wish: Wish | None = None  # Once its model's name has been looked up.
        self.home: Home | None = None  # Of its job, once that has been accepted.
        self.held_version = ""  # That it names, and that its job's queue entry keeps from retiring.
        self.heading: Heading | None = None  # Once its id is bound,
        self.weight = Weight(0, 0)  # and so is this.
        self.meter: Meter | None = None  # Once it runs.
        self.minute = 0  # Of the cluster's running time, when it began to run.
        self.job_minute: int | None = None  # The same, when its job was accepted.
        self.line_id = ""  # Of a batch's line, each of whose attempts has a request id of its own.
        self.is_under_way = False  # An engine has started an earlier attempt at its job.
        self.is_replay = False  # Its answer was stored.
        self.version: str | None = None  # While it needs one, which must not retire.
        self.running: list[RemoteChat] = []  # One that broke off stays, to say what it was waiting for.
        self.finished_s = -math.inf  # When the last of its finished choices did.
        self.is_cut_off = False  # Then its front can't know which slices have holders.
        self.uncovered: Container[str] = ()  # The slices that have none, by the leader's word.
        self.step = Step.LOOKUP

    @property
    def quota_key(self) -> str:
        return quota_key(self.account, self.request_id or self.nonce)

    @property
    def step(self) -> Step:
        """Its stage while no chat runs."""
        return self._step

    @step.setter
    def step(self, step: Step) -> None:
        self._step = step
        self.on_change()

    def on_change(self) -> None:
        """What it waits for may have changed."""
        for chat in self.running:
            if chat.waiting_for:
                self.trace.facts["slice"] = chat.waiting_for
                self.trace.wait_for("slice")
                return
        self.trace.wait_for(_WAITS[self.stage])

    @property
    def stage(self) -> Step:
        if not self.running:
            return self.step
        slowest = min(self.running, key=lambda chat: chat.status)
        if slowest.status < Status.QUEUED:
            return Step.ENGINE
        if slowest.expected_wait_s is not None:
            return Step.QUEUE
        return Step.DECODE if slowest.tokens else Step.PREFILL

    @property
    def progressed_s(self) -> float:
        return max([self.finished_s, *(chat.progressed_s for chat in self.running)])

    @property
    def waiting_for(self) -> str | None:
        """A slice without a holder."""
        return next(filter(None, (chat.missing_slice(self.uncovered) for chat in self.running)), None)

    @property
    def expected_wait_s(self) -> float | None:
        """In an engine's queue."""
        waits_s = [chat.expected_wait_s for chat in self.running if chat.expected_wait_s is not None]
        return min(waits_s, default=None)

    def note(self) -> str:
        """Why no text comes, if that is known."""
        if self.waiting_for and not self.is_cut_off:
            return f"waiting for a device to hold {self.waiting_for}"
        wait_s = self.expected_wait_s
        return "" if wait_s is None else f"waiting in line, about {math.ceil(wait_s)} s"

    def overdue(self, stalled_s: float | None = None) -> ApiError:
        """The error for its deadline, or for so long without progress. Ask before it is cancelled."""
        if self.waiting_for:
            return errors.cut_off() if self.is_cut_off else errors.uncovered(self.waiting_for)
        if stalled_s is None:
            fault = f"was not finished within its deadline of {self.deadline_s:g} s"
        else:
            fault = f"has made no progress for {stalled_s:g} s"
        return ApiError(504, "deadline", f"The reply {fault}. It was waiting for {self.stage.value}.")


class Listener:
    """Hears a reply, in the order of these calls. Several choices may be under way at once."""

    async def wait(self, heading: Heading) -> None:
        """No engine has answered for a while. The id is not yet bound, so nothing of a reply may be shown."""

    def take(self) -> None:
        """An engine has its first chat. The id may not be bound yet."""

    async def open(self, heading: Heading) -> None:
        """The id is bound."""

    async def begin(self, index: int, so_far: Transcript | ChoiceAnswer) -> OnPiece | None:
        """`so_far` has the choice's pieces, and gains the later ones. Returns who hears of each of those."""
        return None

    def start(self, index: int) -> None:
        """The choice has left its engine's queue. A stored one never does."""

    async def catch_up(self, index: int) -> None:
        """The choice has all its pieces. The next one waits for this."""

    def end(self, index: int, answer: ChoiceAnswer) -> None:
        """The last choice ends only once the whole answer is safe."""

    async def close(self, answers: list[ChoiceAnswer]) -> None:
        """The account holds the answers' memory until this returns."""
