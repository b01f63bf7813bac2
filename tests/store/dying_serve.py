"""`python -m tests.store.dying_serve STEPS ARGUMENTS...` is `shoal ARGUMENTS...`, but it is killed together
with its mongod after each step that the file STEPS does not list yet. It lists the step first."""

import functools
import inspect
import os
import signal
import sys
from pathlib import Path

from pymongo.asynchronous.database import AsyncDatabase

from shoal.cli.main import main
from shoal.store.mongo import MongoStore
from shoal.store.replicas import founding, host_notes, replica_set
from shoal.store.replicas.mongod import Mongod

CHANGES = ("replSetInitiate", "replSetReconfig", "createUser")


def follow(owner, name, then):
    """Passes each call's arguments to `then`, once the call has returned."""
    call = getattr(owner, name)

    def plain(*arguments, **options):
        result = call(*arguments, **options)
        then(*arguments)
        return result

    async def awaited(*arguments, **options):
        result = await call(*arguments, **options)
        then(*arguments)
        return result

    setattr(owner, name, functools.wraps(call)(awaited if inspect.iscoroutinefunction(call) else plain))


def die_after(owner, name, step_of=None):
    def die(*arguments):
        step, steps = step_of(*arguments) if step_of else name, Path(sys.argv[1])
        if step and step not in steps.read_text().splitlines():
            with steps.open("a") as file:
                print(step, file=file)
            os.killpg(0, signal.SIGKILL)

    follow(owner, name, die)


if __name__ == "__main__":
    for owner, name in (
        (founding, "allow"),
        (founding, "end"),
        (host_notes, "note"),
        (host_notes, "note_hosts"),
    ):
        die_after(owner, name)
    die_after(founding, "note_opened", lambda settings, opened: f"opened {opened}")
    die_after(Mongod, "start")
    die_after(AsyncDatabase, "command", lambda database, command, *_: command in CHANGES and command)
    # That command can time out and yet take effect. It then shows when its members are first read back.
    die_after(
        replica_set, "_with_members", lambda config, *_: len(config["members"]) == 1 and "replSetInitiate"
    )
    die_after(MongoStore, "put_if_absent", lambda store, key, value: f"put {key}")
    die_after(MongoStore, "put_all_if", lambda store, key, edition, values: " ".join(["put", *values]))
    die_after(MongoStore, "delete_if", lambda *_: "delete")
    die_after(Path, "rename")
    main(sys.argv[2:])
