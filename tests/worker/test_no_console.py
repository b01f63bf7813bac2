"""Under `pythonw` the standard streams are None, as they are here for a program whose streams are closed."""

import subprocess

import pytest

from shoal.deploy.local import SHOAL
from tests.clusters import TIMEOUT_S, chat, chat_body, status_when


@pytest.mark.cluster
async def test_a_worker_without_streams_serves_and_stops_in_order(up, tmp_path):
    cluster = up("--workers", 0)
    words = [*SHOAL, "worker", cluster.url, "--budget", "1GB", "--dir", tmp_path / "worker"]
    with subprocess.Popen(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *words]) as worker:
        try:
            await status_when(cluster.url, lambda now: worker.poll() is not None or now["devices"])
            assert worker.poll() is None
            await status_when(cluster.url, lambda now: now["uncovered_slices"] == 0, ready=True)
            assert await chat(cluster.url, chat_body(1)) == cluster.expected(chat_body(1))
        finally:
            worker.terminate()
        assert worker.wait(TIMEOUT_S) == 0
