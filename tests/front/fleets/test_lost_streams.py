"""A stream whose far fleet is lost ends as that of a front which fails by itself."""

import json
import time

import pytest

from shoal.front.requests import crossing
from tests.front.jobs.clients import job


async def last_event_after_the_loss(rig, response):
    """Its name, if it has one, and its data."""
    (await rig.next_stream()).send(2)
    while b"delta" not in await response.content.readline():
        pass
    rig.lose_far_fleet()
    rig.fronts[0]._router.crossings.tick(time.monotonic() + crossing.SILENT_S + 1)
    name, _, data = (await response.content.read()).strip().rpartition(b"\n\n")[2].rpartition(b"data: ")
    return name.strip(), json.loads(data)


@pytest.mark.parametrize("api", ["responses", "job", "followed job"])
async def test_a_lost_stream_ends_with_an_error_event_of_its_api(rig, api):
    rig.script(automatic=False)
    url, asked = f"{rig.urls[0]}/v1/responses", job(model="far") | {"stream": True}
    if api == "followed job":
        made = await (await rig.session.post(url, json=job(model="far"))).json()
        sent = rig.session.get(f"{url}/{made['id']}?stream=true")
    else:
        sent = rig.session.post(url, json=asked | {"background": api == "job"})
    async with sent as response:
        name, event = await last_event_after_the_loss(rig, response)
    assert (name, event.get("type")) == (b"event: error", "error")
    assert "sequence_number" in event
