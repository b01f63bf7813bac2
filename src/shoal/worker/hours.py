"""The hours of the day in which a device lends. They are read off the local clock, whatever that does."""

import datetime
import re
from dataclasses import dataclass
from typing import Self

from shoal.errors import BadInput

DAY_MINUTES = 24 * 60
_TIME = re.compile(r"\s*([0-9]{1,2})(?:[:.]([0-5][0-9]))?\s*(?:([ap])m)?\s*", re.IGNORECASE)


@dataclass(frozen=True)
class Hours:
    # Each span's first minute of the day, and its length: 1 to `DAY_MINUTES`. It may pass midnight.
    spans: tuple[tuple[int, int], ...]

    @classmethod
    def parse(cls, text: str) -> Self:
        spans = []
        for span in text.split(","):
            try:
                start, end = map(_minute, re.split("[-\N{EN DASH}]", span))
            except ValueError:
                raise BadInput(
                    f"{span.strip()!r} is not a span of the day, such as 22-7 or 9:30-17"
                ) from None
            if start == end:
                raise BadInput(f"{span.strip()!r} ends when it starts. The whole day is 0-24")
            spans.append((start % DAY_MINUTES, (end - start) % DAY_MINUTES or DAY_MINUTES))
        return cls(tuple(spans))

    def __str__(self) -> str:
        ends = [(start, (start + length) % DAY_MINUTES or DAY_MINUTES) for start, length in self.spans]
        return ",".join(f"{_on_the_clock(start)}-{_on_the_clock(end)}" for start, end in ends)

    def __contains__(self, now: datetime.datetime) -> bool:
        minute = 60 * now.hour + now.minute
        return any((minute - start) % DAY_MINUTES < length for start, length in self.spans)

    def next_start(self, now: datetime.datetime) -> str:
        minute = 60 * now.hour + now.minute
        return _on_the_clock(min(self.spans, key=lambda span: (span[0] - minute) % DAY_MINUTES)[0])


def _minute(text: str) -> int:
    if not (match := _TIME.fullmatch(text)):
        raise ValueError(text)
    hour, minute, half = int(match[1]), int(match[2] or 0), (match[3] or "").lower()
    if 60 * hour + minute > DAY_MINUTES or (half and not 1 <= hour <= 12):
        raise ValueError(text)
    if half:
        hour = hour % 12 + (12 if half == "p" else 0)
    return 60 * hour + minute


def _on_the_clock(minute: int) -> str:
    return f"{minute // 60:02}:{minute % 60:02}"
