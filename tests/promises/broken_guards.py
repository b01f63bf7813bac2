"""A role with one guard taken out, for the bench's audit to notice. BROKEN_GUARD names the guard."""

import contextlib
import os
import random

import numpy as np

from shoal.dispatch import _kernels
from shoal.dispatch import service as dispatcher
from shoal.dispatch.bundles import Bundles
from shoal.dispatch.devices import leases
from shoal.dispatch.judging.credit import Credit
from shoal.dispatch.tables import Move, each_pick, pack_items
from shoal.front import server as front
from shoal.front.ids import records, sealing
from shoal.front.requests import exchange
from shoal.ledger.writer import CreditWriter
from shoal.model.experts.packing import pack
from shoal.process.role import run_role


def check():
    def believe(self, row, picks):
        _kernels.move(self._tables.bound, pack_items([row], [picks]), Move.SUM_RIGHT)

    Bundles.take_back = believe
    Credit.refuse = lambda self, slot, now, is_probe=False: None


def fence():
    leases.LeaseSet.honours = lambda self, ids, now: True


def commit_before_acknowledging():
    async def pretend(self):
        return lambda run: True

    CreditWriter.commit = pretend


def counting_once():
    credit = CreditWriter.credit

    def credit_twice(self, device, run, first, pieces):
        credit(self, device, run, first, pieces)
        credit(self, device, run, first + (1 << 30), pieces)

    CreditWriter.credit = credit_twice


def id_binding():
    async def bind(self, key, binding, reserved=None):
        return binding

    async def forget(self, key):
        return None

    records.Records.bind, records.Records.find = bind, forget
    sealing.Sealing.seed = lambda self, key: random.getrandbits(sealing.SEED_BITS)


def deadline():
    exchange.Exchange.in_time = lambda self: contextlib.nullcontext()


def waiting():
    """An expert without a holder adds nothing to its row."""

    close_checked = Bundles.close_checked

    def skip(self, now):
        rows = self._tables.rows
        for bundle in rows.bundle[np.unique(rows.head[rows.unplaced != 0])].tolist():
            span = slice(bundle.head, bundle.head + bundle.count)
            lacking = rows.slices[span][each_pick(rows.unplaced[span], rows.width)]
            if bundle.pool.ranking.unserved[lacking].any():
                for row in bundle.head + np.flatnonzero(rows.unsummed[span]):
                    first = each_pick(rows.unsummed[[row]], rows.width).argmax()
                    rows.parts[row, first] = pack(np.zeros(bundle.pool.layer.hidden, np.int64))
                rows.unplaced[span] = rows.unsummed[span] = rows.unchecked[span] = 0
        close_checked(self, now)

    Bundles.close_checked = skip


ROLES = {
    "dispatcher": (dispatcher.main, [check, fence, commit_before_acknowledging, counting_once, waiting]),
    "front": (front.main, [id_binding, deadline]),
}
GUARDS = {guard.__name__: (kind, main, guard) for kind, (main, guards) in ROLES.items() for guard in guards}

if __name__ == "__main__":
    kind, main, take_out = GUARDS[os.environ["BROKEN_GUARD"]]
    take_out()
    run_role(kind, main)
