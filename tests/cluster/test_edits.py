"""Files that were edited for a coordinator's next start don't reach a role that crashes before it."""

import pytest

from shoal.config.secrets import new_secret
from shoal.system.durable import write_private
from tests.clusters import chat, chat_body, eventually, readiness_when, reference_reply, roles_of

pytestmark = pytest.mark.cluster
EDITS = {
    "other ports": ("shoal.toml", lambda text: "dispatchers = 2\n" + text),
    "a typo": ("shoal.toml", lambda text: "dispatchers 2\n" + text),
    "a new secret": ("secret", lambda _: new_secret()),
}


@pytest.mark.parametrize(("name", "edit"), EDITS.values(), ids=EDITS)
async def test_a_crashed_role_comes_back_as_its_coordinator_started(up, name, edit):
    cluster = up("--workers", 1)
    path = cluster.folder / "c0" / name
    write_private(path, edit(path.read_text()))
    crashed = roles_of(cluster.coordinators[0], "engine", "front")
    for process in crashed:
        process.kill()
    await eventually(lambda: not any(process.is_running() for process in crashed))
    await readiness_when(cluster.url, 200)
    assert await chat(cluster.url, chat_body(1)) == reference_reply(cluster.model_dir, chat_body(1))
