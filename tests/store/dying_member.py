"""`python -m tests.store.dying_member STEP SETTINGS_JSON` runs a member, and kills it after that step of a
forced start. Its mongod runs on."""

import asyncio
import os
import signal
import sys

from shoal.store import forcing, identity
from shoal.store.mongo import MongoStore
from shoal.store.replicas.mongod import Mongod
from shoal.store.replicas.replica_set import OwnMember
from tests.store.dying_serve import follow
from tests.store.member_process import main


def written(store, key, edition, value):
    if key == identity.KEY:
        return "owed" if identity.decode(value).owed else "settled"
    return key


if __name__ == "__main__":
    last, taken = sys.argv.pop(1), []

    def take(step):
        taken.append(step)
        if step == last and "note" in taken:  # Before that, mongod starts only to show its log.
            os.kill(os.getpid(), signal.SIGKILL)

    for owner, name in (forcing, "note"), (Mongod, "start"), (OwnMember, "impose"), (forcing, "end"):
        follow(owner, name, lambda *_, name=name: take(name))
    follow(MongoStore, "cas", lambda *arguments: take(written(*arguments)))
    asyncio.run(main())
