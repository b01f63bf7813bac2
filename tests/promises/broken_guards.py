"""A role with one guard taken out, for the bench's audit to notice. BROKEN_GUARD names the guard."""

import asyncio
import os
from types import SimpleNamespace

from shoal.cluster.role import run_role
from shoal.dispatch import gather, leases, router
from shoal.dispatch import service as dispatcher
from shoal.front import completions, records
from shoal.front import server as front
from shoal.ledger.writer import CreditWriter
from shoal.model.experts.proof import add_up
from shoal.model.experts.work import BOTH


def check():
    gather._sums_match = lambda items, vectors, terms: True
    gather.Gatherer._refuse = lambda self, call, now: self._accept(call, "late")


def fence():
    leases.Leases.honours = lambda self, ids, now: True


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
    async def bind(self, key, binding):
        return binding

    async def forget(self, key):
        return None

    records.Records.bind, records.Records.binding = bind, forget


def deadline():
    completions.asyncio = SimpleNamespace(timeout=lambda seconds: asyncio.timeout(None))


def waiting():
    """An expert without a holder adds nothing to its row."""

    def skip(self, now):
        for planner in self.planners.values():
            parked, planner.parked = planner.parked, []
            for order in parked:
                holding = SimpleNamespace(layer=planner.pool.layer)
                call = SimpleNamespace(items=order.items, wants=BOTH, holding=holding)
                zeros = add_up([[]], holding.layer.hidden)
                self._gatherer._take_sums(call, [(zeros, 0)] * len(order.items))

    router.Router.unpark = skip


ROLES = {
    "dispatcher": (dispatcher.main, [check, fence, commit_before_acknowledging, counting_once, waiting]),
    "front": (front.main, [id_binding, deadline]),
}
GUARDS = {guard.__name__: (kind, main, guard) for kind, (main, guards) in ROLES.items() for guard in guards}

if __name__ == "__main__":
    kind, main, take_out = GUARDS[os.environ["BROKEN_GUARD"]]
    take_out()
    run_role(kind, main)
