"""The harness of the tests that start real processes."""

import subprocess
import sys

import psutil
import pytest

from tests.clusters import eventually, members_of

OUTLIVE_THE_FIRST_THREAD = """import ctypes, threading, time
threading.Thread(target=time.sleep, args=[600]).start()
ctypes.CDLL(None).pthread_exit(None)"""


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux calls such a process a zombie")
async def test_a_process_is_live_until_its_last_thread_has_ended():
    with subprocess.Popen([sys.executable, "-c", OUTLIVE_THE_FIRST_THREAD], process_group=0) as child:
        try:
            await eventually(lambda: psutil.Process(child.pid).status() == psutil.STATUS_ZOMBIE)
            assert members_of(child.pid)
        finally:
            child.kill()
        await eventually(lambda: not members_of(child.pid))
