"""A real checkpoint, from its name to a chat through a cluster. It downloads 2.7 GB the first time."""

import json
import shutil
import signal
import subprocess

import pytest

from shoal.deploy.local import SHOAL
from tests.clusters import Cluster, Reply, chat

GRANITE = "ibm-granite/granite-3.1-1b-a400m-instruct"
QUESTION = {
    "messages": [{"role": "user", "content": "What is the capital of France, and what is it known for?"}],
    "seed": 1,
    "temperature": 0.3,
    "max_tokens": 24,
}


@pytest.fixture
def cluster(tmp_path):
    subprocess.run([*SHOAL, "model", "import", GRANITE, tmp_path / "model"], check=True)
    with Cluster(tmp_path / "up", "--model", tmp_path / "model", "--workers", 4) as started:
        yield started
    shutil.rmtree(tmp_path)  # Pytest would keep these gigabytes after a failure.


@pytest.mark.cluster
@pytest.mark.timeout(1800)
async def test_a_chat_equals_the_reference_while_a_worker_is_killed(cluster):
    chunks = 0

    def kill_a_worker_midway():
        nonlocal chunks
        chunks += 1
        if chunks == 4:
            cluster.signal(cluster.workers[0], signal.SIGKILL)

    reply = await chat(cluster.url, QUESTION, on_chunk=kill_a_worker_midway)

    command = [*SHOAL, "reference", cluster.model_dir]
    answer = json.loads(subprocess.check_output(command, input=json.dumps(QUESTION), text=True))
    text = answer["choices"][0]["message"]["content"]
    assert reply == Reply(answer["system_fingerprint"], text, answer["shoal"]["logits_digest"])
    assert "Paris" in text and chunks > 10
