"""`python -m tests.checks.sweep CHOICES RUN...` tries each doctor on many items of local runs' records."""

import multiprocessing
import random
import sys
from operator import itemgetter
from pathlib import Path

from msgspec.structs import replace

from checks import records, verdict
from checks.local import model_folders
from tests.checks.doctoring import DOCTORS, doctored

OF_REPLIES = ("exact", "ends", "retry", "recovers", "keys", "accounts", "waits", "mends", "roles")
OF_REPLIES += ("greed", "bystanders", "jobs", "fleets: own model", "fleets: other model", "fleets: forwarded")
PROCESSES = 4

_patient = []


def unnoticed(record, truth, picks) -> list[str]:
    """In forked processes, which inherit the record and so need not be sent it."""
    _patient[:] = record, truth, picks
    numbers = [number for number, (check, _) in enumerate(DOCTORS) if check not in record.unsought]
    with multiprocessing.get_context("fork").Pool(PROCESSES) as pool:
        return [miss for misses in pool.map(_try_doctor, numbers, chunksize=1) for miss in misses]


def _try_doctor(number) -> list[str]:
    (record, truth, picks), (check, doctor) = _patient, DOCTORS[number]
    if check.startswith(OF_REPLIES):  # Most of a judge's time goes into the devices' lives.
        record = replace(record, lives=[])
    return [
        f"{check} (doctor {number}, choice {turn})"
        for turn, pick in enumerate(picks)
        if check not in verdict.judge(doctored(record, doctor, pick), truth).broken
    ]


def main(choices: str, *runs: str) -> bool:
    picks = [itemgetter(0), itemgetter(-1), *(random.Random(n).choice for n in range(int(choices) - 2))]
    failed = False
    for run in map(Path, runs):
        record = records.load(run / "record")
        missed = unnoticed(record, verdict.ask_reference(record, model_folders(run)), picks)
        print(f"{run}: {len(missed)} unnoticed", *missed, sep="\n    ", flush=True)
        failed |= bool(missed)
    return failed


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
