import asyncio

import pytest

from shoal import renewal
from shoal.cluster.site.deployment import add_coordinators
from shoal.cluster.tls import peer_security
from shoal.durable import write_private


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/half-a-new-authority.md")
async def test_a_running_coordinator_keeps_its_certificate_over_one_of_another_authority(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(renewal, "LOOK_S", 0)
    ours, theirs = (add_coordinators(tmp_path / name, ["a.example"], {})[0] for name in "ab")
    security, good = peer_security(ours), ours.cert_file.read_bytes()
    write_private(ours.cert_file, theirs.cert_file.read_bytes())
    renewing = asyncio.create_task(renewal.renew_forever())
    for _ in range(5):
        await asyncio.sleep(0)
    renewing.cancel()
    await asyncio.wait([renewing])
    assert security and renewal.in_use[ours.cert_file] == good
