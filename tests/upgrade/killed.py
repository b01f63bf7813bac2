"""`python -m tests.upgrade.killed STEP ARGUMENTS...` is `shoal ARGUMENTS...`, killed after that step."""

import os
import signal
import sys

from shoal.cli.main import main
from shoal.cluster import folders
from shoal.store import checksums, identity, mongo_fence, sqlite_file
from shoal.store.mongo import MongoStore
from shoal.upgrade import procedure
from tests.store.dying_serve import follow

STEPS = {
    "folder fenced": [(folders, "fence")],
    "records renamed": [(mongo_fence, "_rename"), (checksums, "fill_in")],
    "store fenced": [(MongoStore, "set_up_fence"), (sqlite_file, "set_up_fence")],
    "backup written": [(procedure.Upgrade, "_back_up")],
    "backup noted": [(procedure.Upgrade, "_begin")],
    "migrated": [(procedure, "migrate")],
    "format raised": [(identity, "raise_format")],
}

if __name__ == "__main__":
    for owner, name in STEPS[sys.argv[1]]:
        follow(owner, name, lambda *_: os.kill(os.getpid(), signal.SIGKILL))
    main(sys.argv[2:])
