"""A chat template is a program, and some take quadratic time. So its work is counted, and has an end.

It is not timed, so that every machine takes the same conversations.
"""

import contextlib
import threading
from collections.abc import Iterator, Sized
from contextvars import ContextVar
from typing import Any, TypeVar

from jinja2 import nodes, pass_context
from jinja2.runtime import Context
from jinja2.sandbox import ImmutableSandboxedEnvironment

MAX_STEPS = 2_000_000  # Of one rendering.
CHARACTERS_A_STEP = 64
_STEPS_A_CALL = 4
_STEPS_A_LOOK = 1024  # At whether the request has ended.

T = TypeVar("T")


class TooManySteps(Exception):
    pass


class Abandoned(BaseException):
    """Nobody waits for this prompt any longer. No refusal, so nothing may take it for the template's."""


class _Count(threading.local):
    steps = next_look = 0
    has_budget = True


_count = _Count()
has_ended = ContextVar[threading.Event | None]("has_ended", default=None)  # The request that is rendered.


@contextlib.contextmanager
def budget(applies: bool) -> Iterator[None]:
    """Without one, a rendering still ends with its request."""
    _count.has_budget = applies
    try:
        yield
    finally:
        _count.has_budget = True


def begin() -> None:
    _count.steps = _count.next_look = 0


def spend(steps: int) -> None:
    _count.steps += steps
    if _count.steps >= _count.next_look:
        _count.next_look = _count.steps + _STEPS_A_LOOK
        if (ending := has_ended.get()) and ending.is_set():
            raise Abandoned
    if _count.steps >= MAX_STEPS and _count.has_budget:
        raise TooManySteps


class CountingEnvironment(ImmutableSandboxedEnvironment):
    """Each turn of a loop, each look-up and each call is a step."""

    def getattr(self, obj: Any, attribute: str) -> Any:
        spend(1)
        return super().getattr(obj, attribute)

    def getitem(self, obj: Any, argument: Any) -> Any:
        spend(1)
        return super().getitem(obj, argument)

    def call(self, context: Context, callee: Any, /, *arguments: Any, **named: Any) -> Any:
        spend(_STEPS_A_CALL)
        return super().call(context, callee, *arguments, **named)

    def counting(self, source: str) -> nodes.Template:
        self.filters["counted"] = _counted
        tree = self.parse(source)
        for loop in list(tree.find_all(nodes.For)):
            loop.iter = nodes.Filter(loop.iter, "counted", [], [], None, None, lineno=loop.lineno)
        return tree.set_environment(self)  # type: ignore[return-value]


@pass_context  # Or a loop over a constant would be counted once, as it is compiled.
def _counted(_: Context, members: T) -> T:
    spend(len(members) if isinstance(members, Sized) else 1)
    return members
