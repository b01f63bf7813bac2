"""The front. A call of the store never returns once the data folder has a file named `stuck`."""

import time

from shoal.front import server
from shoal.process import role as roles
from shoal.runtime.threads import WatchedThreads

roles.LOOK_S, roles.STORE_MISSED_S = 0.1, 5.0


async def main(role):
    submit, stuck, impatient = (
        WatchedThreads.submit,
        role.settings.dir / "stuck",
        role.settings.dir / "impatient",
    )

    def hang():
        while not impatient.exists():
            time.sleep(0.05)
        roles.THREAD_HUNG_S = 0.0
        time.sleep(3600)

    def submit_after_hang(threads, *job):
        if threads.name == "sqlite" and stuck.exists():
            stuck.unlink()
            submit(threads, hang)
        return submit(threads, *job)

    WatchedThreads.submit = submit_after_hang
    await server.main(role)


roles.run_role("front", main)
