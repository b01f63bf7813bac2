"""Made-up rows, which show that a device holds its slices. They are asked for as real proofs are."""

import random

import numpy as np

from shoal.dispatch.engines.jobs import Item, JobRow
from shoal.dispatch.planning.pool import Holder, Pool
from shoal.model.experts import work

# Only while the pool has had no rows, so that there is no call to tell a probe from.
FIRST_SCALE = 2.0**-4


def probe_items(holder: Holder, slices: list[int], least_pieces: int) -> list[Item]:
    layer, items = holder.pool.layer, []
    for at in range(max(len(slices), least_pieces)):
        info = layer.slices[slices[at % len(slices)]]
        scale, values, picks = _made_up_row(holder.pool)
        pick = info.first_expert + random.randrange(info.experts), random.choice(picks)[1]
        data = work.encode_row(work.Row(scale, values, [pick] * layer.top_k))
        items.append((JobRow(None, data, layer, 0.0), 1))
    return items


def _made_up_row(pool: Pool) -> work.Row:
    """Each value is that of one of the recent rows: it is like them in every channel, and is none of them."""
    hidden = pool.layer.hidden
    noise = np.frombuffer(random.randbytes(hidden), np.uint8)
    if not pool.recent_rows:
        return work.Row(FIRST_SCALE, noise.view(np.int8).clip(-127), [(0, 1.0)])
    rows = work.read_rows(b"".join(pool.recent_rows), hidden)
    values = np.stack([row.values for row in rows])[noise % len(rows), np.arange(hidden)]
    like = random.choice(rows)
    peak = np.abs(like.values).argmax()  # Every real row has one value at the end of its range.
    values[peak] = like.values[peak]
    return work.Row(like.scale * random.uniform(0.99, 1.01), values, like.picks)
