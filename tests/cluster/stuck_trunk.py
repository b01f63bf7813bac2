"""The trunk. A batch hangs, or fails, once the data folder has a file named `stuck` or `failing`.

No version loads while it has one named `unloadable`, to which each try adds a byte.
"""

import os
import time

from shoal.process import role as roles
from shoal.trunk import service


def open_backend(model, settings):
    if (unloadable := settings.dir / "unloadable").exists():
        os.truncate(unloadable, unloadable.stat().st_size + 1)
        raise MemoryError
    backend = service.open_backend(model, settings)
    run = backend.run

    def run_badly(orders):
        if (stuck := settings.dir / "stuck").exists():
            stuck.unlink(missing_ok=True)
            roles.THREAD_HUNG_S = 2.0
            time.sleep(3600)
        if (failing := settings.dir / "failing").exists():
            failing.unlink(missing_ok=True)
            raise MemoryError
        run(orders)

    backend.run = run_badly
    return backend


service.LONG_BATCH_S = 0.0
roles.run_role("trunk", lambda role: service.main(role, open_backend))
