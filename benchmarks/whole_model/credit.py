"""Holds the ledger against what each worker printed.

    shoal credits --json | python -m benchmarks.whole_model.credit WORKER_LOG...

Stop the workers in order first. Each of those must have no call refused or unsettled, and the ledger must
have its count to the piece. A worker that was lost must have at least the last count that it printed.
"""

import json
import re
import sys
from pathlib import Path


def audit(ledger: dict[str, int], logs: list[Path]) -> str:
    """Raises AssertionError if credit is not exact."""
    unmatched, stopped = dict(ledger), 0
    for log in logs:
        text = log.read_text()
        [device] = re.findall(r"^Device (\S+)$", text, re.MULTILINE)
        counts = re.findall(r"([\d,]+) (?:pieces credited )?in this run", text)
        printed, credited = int(counts[-1].replace(",", "")) if counts else 0, unmatched.pop(device, 0)
        has_stopped = "\nStopped, with" in text
        assert not re.search(r"\| refused \d|are not settled", text), f"{log}: some work was not paid"
        assert credited == printed if has_stopped else credited >= printed, f"{log}: {credited} for {printed}"
        stopped += has_stopped
    assert not unmatched, f"no worker earned {unmatched}"
    assert stopped, "no worker was stopped in order"
    return f"{sum(ledger.values()):,} pieces; {stopped} workers agree, and {len(logs) - stopped} were lost"


if __name__ == "__main__":
    print(audit(json.load(sys.stdin)["credits"], list(map(Path, sys.argv[1:]))))
