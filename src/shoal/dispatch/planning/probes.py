"""Made-up rows, which show that a device holds its slices. They are asked for as real proofs are."""

import random

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch.planning.pool import Pool
from shoal.dispatch.tables import Tables, pack_items
from shoal.model.experts import work


def load_probe(tables: Tables, pool: Pool, slices: list[int], least_pieces: int) -> bytes:
    """Returns its items: a row for each piece."""
    layer, count = pool.layer, max(len(slices), least_pieces)
    starts = ((bundle, random.randrange(0, len(bundle), layer.row_bytes)) for bundle in pool.recent_bundles)
    models = work.read_rows(
        b"".join(bundle[at : at + layer.row_bytes] for bundle, at in starts), layer.hidden
    )
    made_up = []
    for at in range(count):
        info = layer.slices[slices[at % len(slices)]]
        scale, values, picks = _made_up_row(models, layer.hidden)
        pick = info.first_expert + random.randrange(info.experts), random.choice(picks)[1]
        made_up.append(work.encode_row(work.Row(scale, values, [pick] * layer.top_k)))
    head = tables.rows.claim(count)
    data = tables.keep(head, b"".join(made_up), layer.row_bytes)
    _kernels.load(tables.bound, pool.bound, head, data, 0.0, None, False)
    return pack_items(np.arange(head, head + count), [1] * count)


def _made_up_row(models: list[work.Row], hidden: int) -> work.Row:
    """Each value is that of one of the recent rows: it is like them in every channel, and is none of them."""
    noise = np.frombuffer(random.randbytes(hidden), np.uint8)
    if not models:  # The pool has had no rows, so there is no call to tell a probe from.
        return work.Row(2.0**-4, noise.view(np.int8).clip(-127), [(0, 1.0)])
    values = np.stack([row.values for row in models])[noise % len(models), np.arange(hidden)]
    like = random.choice(models)
    peak = np.abs(like.values).argmax()  # Every real row has one value at the end of its range.
    values[peak] = like.values[peak]
    return work.Row(like.scale * random.uniform(0.99, 1.01), values, like.picks)
