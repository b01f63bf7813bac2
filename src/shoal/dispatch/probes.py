"""Calls on made-up rows. They show that a device holds its slices, and keep its speed known."""

import random

import numpy as np

from shoal.dispatch.device import Device
from shoal.dispatch.jobs import Client, Item, Job, Row
from shoal.dispatch.pool import Holding
from shoal.model.experts import work
from shoal.model.experts.work import BOTH, PROOFS
from shoal.wire.row_messages import Priority, Rows

SCALE = 2.0**-4
FIRST_PAUSE_S, LONGEST_PAUSE_S = 0.25, 40.0
DOUBTFUL_SLICE_S = 16.0  # The more slices a doubtful device holds, the sooner it is probed.
DOUBTFUL_SPREAD = 0.2

_NOBODY = Job(Client(lambda _: None, lambda _: None), Rows(0, "", 0, Priority.BACKGROUND, False, b""))


def proving_items(holding: Holding) -> list[Item]:
    """One piece for each of the holding's slices."""
    slices, top_k = sorted(holding.slices), holding.layer.top_k
    return [_item(holding, slices[start : start + top_k]) for start in range(0, len(slices), top_k)]


def timing_call(holding: Holding, turn: int) -> tuple[int, list[Item]]:
    """By turns mostly proofs and mostly sums, so that their costs can be told apart."""
    slices = list(holding.slices)
    if turn % 2:
        return BOTH, [_item(holding, [random.choice(slices)]) for _ in range(2)]
    return PROOFS, [_item(holding, [random.choice(slices)]) for _ in range(4)]


def is_due(device: Device, now: float) -> bool:
    """One that seems far slower than it was gets no calls, so only probes can show that it has recovered."""
    idle_s = now - device.called_at
    if idle_s > device.probe_pause_s:
        return True
    if idle_s * len(device.proven) < DOUBTFUL_SLICE_S or idle_s < 1:
        return False
    return device.pace.spread > DOUBTFUL_SPREAD or device.pace.rtt_s > 2 * min(device.round_trips_s) + 0.005


def pause_s(turn: int) -> float:
    """Often at first, while little is known."""
    return min(FIRST_PAUSE_S * 2.0 ** min(turn, 16), LONGEST_PAUSE_S) * random.uniform(0.75, 1.25)


def _item(holding: Holding, slices: list[int]) -> Item:
    layer = holding.layer
    experts = [layer.slices[at].first_expert + random.randrange(layer.slices[at].experts) for at in slices]
    picks = [(expert, 1.0) for expert in experts] + [(0, 0.0)] * (layer.top_k - len(experts))
    values = np.frombuffer(random.randbytes(layer.hidden), np.int8).clip(-127)
    return Row(_NOBODY, work.encode_row(work.Row(SCALE, values, picks)), layer), (1 << len(experts)) - 1
