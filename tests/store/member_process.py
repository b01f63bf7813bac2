"""Runs one member, as a coordinator's store role would: `python member_process.py SETTINGS_JSON`."""

import asyncio
import contextlib
import logging
import signal
import sys
from pathlib import Path

import msgspec

from shoal.store.replicas.member import MemberSettings, run_member


async def main() -> None:
    settings = msgspec.json.decode(sys.argv[1], type=MemberSettings, dec_hook=lambda _, text: Path(text))
    member = asyncio.create_task(run_member(settings))
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, member.cancel)
    with contextlib.suppress(asyncio.CancelledError):
        await member


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    asyncio.run(main())
