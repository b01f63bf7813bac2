"""`python -m tests.checks.sweep CHOICES RUN...` tries each doctor on many items of local runs' records."""

import random
import sys
from collections.abc import Iterator
from operator import itemgetter
from pathlib import Path

from msgspec.structs import replace

from checks import records, verdict
from checks.local import model_folders
from tests.checks.doctoring import DOCTORS, doctored

OF_REPLIES = ("exact", "ends", "retry", "recovers", "keys", "accounts", "waits", "mends")


def unnoticed(record, truth, picks) -> Iterator[str]:
    for number, (check, doctor) in enumerate(DOCTORS):
        if check in record.unsought:
            continue
        # Most of a judge's time goes into the devices' lives.
        part = replace(record, lives=[]) if check.startswith(OF_REPLIES) else record
        for turn, pick in enumerate(picks):
            if check not in verdict.judge(doctored(part, doctor, pick), truth).broken:
                yield f"{check} (doctor {number}, choice {turn})"


def main(choices: str, *runs: str) -> bool:
    picks = [itemgetter(0), itemgetter(-1), *(random.Random(n).choice for n in range(int(choices) - 2))]
    failed = False
    for run in map(Path, runs):
        record = records.load(run / "record")
        missed = list(unnoticed(record, verdict.ask_reference(record, model_folders(run)), picks))
        print(f"{run}: {len(missed)} unnoticed", *missed, sep="\n    ", flush=True)
        failed |= bool(missed)
    return failed


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
