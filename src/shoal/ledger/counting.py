"""What batches add to the totals. Balances and folding both count this way, so they agree."""

from collections.abc import Collection

from shoal.ledger import intervals, records
from shoal.ledger.records import Count, Pieces


def count_run(
    counts: dict[str, Count], run: bytes, pieces: Pieces, counted: Pieces, devices: Collection[str]
) -> None:
    """Add to `counts` those of these devices' pieces that the totals do not hold yet."""
    refusals = run[16:] == records.REFUSALS
    for device in devices:
        new = intervals.size_beyond(pieces[device], counted.get(device, []))
        count = counts.get(device) or counts.setdefault(device, Count())
        if refusals:
            count.refused += new
        else:
            count.credited += new
