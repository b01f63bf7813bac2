"""An object's members in any order. The parameter of its rules has a bit for each key that was written."""

from collections.abc import Sequence
from functools import reduce
from typing import NamedTuple

from shoal.text.schema.rules import Rules, Unsupported
from shoal.text.shapes import TRACKED_KEYS


class Members(NamedTuple):
    """Each is a key, a colon and a value."""

    required: dict[str, str]
    optional: list[str]
    others: list[str]  # With keys that the schema does not list.
    others_come_last: bool  # After the required keys.
    counts: tuple[int, int | None]


class Punctuation(NamedTuple):
    opening: str = "OPEN_OBJECT"
    comma: str = "COMMA"
    closing: str = "CLOSE_OBJECT"


class ObjectRule:
    """Keys for which no bit is left may repeat."""

    def __init__(self, rules: Rules, members: Members, marks: Punctuation) -> None:
        self._rules, self._members, self._marks = rules, members, marks
        self._member, self._after, self._after_spare = (rules.new_name() for _ in range(3))
        self._steps: list[str] = []
        self._used_bits = 0

    def define(self, order: Sequence[str]) -> str | None:
        """`order` has the keys whose order the prompt gives."""
        required, optional, others, _, (least, most) = self._members
        opening, comma, closing = self._marks
        if most is not None and most < max(least, len(required)):
            return None
        if not others and least > len(required) + len(optional):
            return None
        # From here on they count the spare members, which are those that are not required.
        least, most = max(least - len(required), 0), None if most is None else most - len(required)
        counter = self._take(max(least, most or 0).bit_length()) if least or most else ""
        has_required = self._add_required(order)
        has_spare = (
            None if most == 0 else self._add_spare(has_required, [f"lt({counter}, {most})"] if most else [])
        )

        def define_after(name: str, added: int) -> None:
            """`added` spare members have been written that the counter does not show yet."""
            has_room = [f"lt({counter}, {most - added})"] if most else []
            goes_on = [f"not({_all(has_required)})"] + (
                [] if has_spare is None else [_all(has_spare + has_room)]
            )
            is_whole = has_required + ([f"ge({counter}, {least - added})"] if least else [])
            change = f"incr({counter})" if counter and added else "_"
            more = f"{comma} {self._member}::{change} %if {_joined('or', goes_on)}"
            self._rules.define(f"{name}::_", f"{more} | {closing} %if {_all(is_whole)}")

        ways = [] if required or least else [f"{opening} {closing}"]
        if self._steps:
            define_after(self._after, 0)
            define_after(self._after_spare, 1)
            self._rules.define(f"{self._member}::_", " | ".join(self._steps))
            ways.append(f"{opening} {self._member}::0")
        return self._rules.rule(" | ".join(ways))

    def _add_required(self, order: Sequence[str]) -> list[str]:
        """Returns the conditions under which all have been written."""
        required, left = self._members.required, TRACKED_KEYS - self._used_bits
        if len(required) <= left:
            return self._track(list(required.values()), self._after, [])
        progress = self._take(len(required).bit_length())
        if required.keys() <= set(order):
            for at, key in enumerate(key for key in order if key in required):
                self._step(required[key], f"{self._after}::incr({progress})", [f"eq({progress}, {at})"])
            return [f"eq({progress}, {len(required)})"]
        raise Unsupported("an object has too many required keys outside of one 'required' list")

    def _add_spare(self, has_required: list[str], has_room: list[str]) -> list[str] | None:
        """Returns the conditions under which a key is left, or None if there never is one."""
        _, optional, others, others_come_last, _ = self._members
        left = TRACKED_KEYS - self._used_bits
        has_tracked = self._track(optional[:left], self._after_spare, has_room)
        for member in optional[left:]:
            self._step(member, f"{self._after_spare}::_", has_room)
        for member in others:
            self._step(member, f"{self._after_spare}::_", has_room + has_required * others_come_last)
        if others or optional[left:]:
            return []
        return [f"not({_all(has_tracked)})"] if optional else None

    def _track(self, members: list[str], after: str, conditions: list[str]) -> list[str]:
        for bit, member in enumerate(members, self._used_bits):
            self._step(member, f"{after}::set_bit({bit})", [f"bit_clear({bit})", *conditions])
        return [f"is_ones({self._take(len(members))})"] if members else []

    def _step(self, member: str, then: str, conditions: list[str]) -> None:
        self._steps.append(f"{member} {then} %if {_all(conditions)}")

    def _take(self, count: int) -> str:
        self._used_bits += count
        return f"[{self._used_bits - count}:{self._used_bits}]"


def _all(conditions: list[str]) -> str:
    return _joined("and", conditions or ["ge(_, 0)"])


def _joined(operator: str, conditions: list[str]) -> str:
    return reduce(lambda left, right: f"{operator}({left}, {right})", conditions)
