"""Open bugs of workers. Each test asks for the right behaviour."""

import contextlib
from functools import partial
from unittest.mock import AsyncMock, Mock

import pytest

from shoal.model.experts.expert import compute
from shoal.wire.messages import Directory
from shoal.worker.machine import Machine

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)


@is_open(reason="journal/bugs/failover-to-another-cluster.md")
async def test_a_worker_of_an_earlier_releases_cluster_takes_no_other_for_it(monkeypatch):
    tunnel, listed = "http://127.0.0.1:9000", "http://127.0.0.1:8000"
    answers = [Directory(["ws://ours"], [tunnel, listed]), Directory(["ws://other"], [listed])]
    monkeypatch.setattr("shoal.worker.machine.get_json", AsyncMock(side_effect=answers))
    monkeypatch.setattr("shoal.worker.machine.random", Mock(choice=Mock(side_effect=[tunnel, listed])))
    host, found = Machine([tunnel], Mock(), Mock(), compute, Mock()), []
    for _ in answers:
        with contextlib.suppress(OSError):
            found += await host.find_dispatchers()
    assert found == ["ws://ours"]
