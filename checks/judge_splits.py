"""Holds the results that were sums alone, or proofs alone, against the promises."""

import math
from collections.abc import Iterator
from typing import NamedTuple

from checks.findings import Findings
from checks.judge_devices import CREDITED
from checks.records import Answered, Called, Record, Told
from checks.work import BOTH, PROOFS


class Half(NamedTuple):
    """A result of sums alone or proofs alone. One that met no fate on its connection has none."""

    life: int
    call: Called
    answer: Answered
    told: Told | None


def halves(record: Record) -> Iterator[Half]:
    for number, life in enumerate(record.lives):
        calls = {(each.line, each.call): each for each in life if isinstance(each, Called)}
        fates = {
            (each.line, call): each
            for each in life
            if isinstance(each, Told) and not each.fate.startswith("claims")
            for call in each.ids
        }
        for answer in life:
            if isinstance(answer, Answered) and answer.trick != "repeated":
                key = answer.line, answer.call
                if calls[key].wants != BOTH:
                    yield Half(number, calls[key], answer, fates.get(key))


def judge_splits(record: Record, skew_ms: int, out: Findings) -> None:
    results = list(halves(record))
    proved_at: dict[int, float] = {}
    for _, call, answer, _ in sorted(results, key=lambda each: -each.answer.at):
        if call.wants == PROOFS and not answer.trick:
            proved_at |= dict.fromkeys(call.pieces, answer.at - skew_ms)
    for life, call, answer, told in results:
        # `unchecked` settles nothing. The device claims such a result, and `credit` judges that.
        if not told or told.fate == "unchecked":
            continue
        evidence = record.lives[life][0], call, answer, told.fate, told.at
        if call.wants == PROOFS:
            if answer.trick:
                out.expect("split: false proofs", told.fate == "wrong", *evidence)
            if answer.compact and not answer.trick:
                out.expect("compact: right", told.fate != "wrong", *evidence)
            if answer.compact and answer.trick == "other_version":
                out.expect("compact: colluding", told.fate == "wrong", *evidence)
            if call.hedge:
                out.expect("split: hedged proofs", (told.fate == "wrong") == bool(answer.trick), *evidence)
        elif answer.trick:
            check = "split: false bundles" if call.rows > 1 else "split: false sums"
            out.expect(check, told.fate == "wrong", *evidence)
        else:
            if told.fate in ("used", "wrong"):
                check = "split: bundles" if call.rows > 1 else "split: sums alone"
                out.expect(check, told.fate == "used", *evidence)
            if told.fate in CREDITED:
                proved = all(proved_at.get(piece, math.inf) <= told.at for piece in call.pieces)
                out.expect("split: proved first", proved, *evidence)
