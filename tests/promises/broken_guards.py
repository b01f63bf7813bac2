"""A role with one guard taken out, for the bench's audit to notice. BROKEN_GUARD names the guard."""

import asyncio
import os
import random
from types import SimpleNamespace

import numpy as np

from shoal.cluster.role import run_role
from shoal.dispatch import router
from shoal.dispatch import service as dispatcher
from shoal.dispatch.devices import leases
from shoal.dispatch.judging import gather
from shoal.front import completions, records, sealing
from shoal.front import server as front
from shoal.ledger.writer import CreditWriter
from shoal.model.experts.packing import pack


def check():
    gather.Gatherer._take_back = lambda self, job, row, picks, now: None
    gather.Gatherer._refuse = lambda self, call, now: self._accept(call, "late")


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
    async def bind(self, key, binding):
        return binding

    async def forget(self, key):
        return None

    records.Records.bind, records.Records.binding = bind, forget
    sealing.Sealing.seed = lambda self, key: random.getrandbits(sealing.SEED_BITS)


def deadline():
    completions.asyncio = SimpleNamespace(timeout=lambda seconds: asyncio.timeout(None))


def waiting():
    """An expert without a holder adds nothing to its row."""

    tick = router.Router.tick

    def skip(self, overdue_by, now):
        for policy in self.policies.values():
            pool = policy.pool
            zeros = pack(np.zeros(pool.layer.hidden, np.int64)), 0
            for job in {row.job for queue in (policy.replies, policy.prompts) for row, _ in queue.items} - {
                None
            }:
                if job.rows and job.lacking_slices() & pool.unserved:
                    for row in job.rows:
                        row.add_sum(row.unsummed, zeros)
                    job.unsummed_rows = job.unproved_rows = 0
                    self.gatherer._tell_if_due(job, now)
        return tick(self, overdue_by, now)

    router.Router.tick = skip


ROLES = {
    "dispatcher": (dispatcher.main, [check, fence, commit_before_acknowledging, counting_once, waiting]),
    "front": (front.main, [id_binding, deadline]),
}
GUARDS = {guard.__name__: (kind, main, guard) for kind, (main, guards) in ROLES.items() for guard in guards}

if __name__ == "__main__":
    kind, main, take_out = GUARDS[os.environ["BROKEN_GUARD"]]
    take_out()
    run_role(kind, main)
