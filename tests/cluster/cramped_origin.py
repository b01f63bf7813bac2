"""The origin, on a disk that looks full while the data folder has a file named `full`."""

import shutil

from shoal.origin import service
from shoal.process.role import run_role


async def main(role):
    real, mark = shutil.disk_usage, role.settings.dir / "full"
    shutil.disk_usage = lambda path: real(path)._replace(free=0) if mark.exists() else real(path)
    await service.main(role)


run_role("origin", main)
