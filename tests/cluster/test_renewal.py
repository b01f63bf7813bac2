"""What a running coordinator does with a new certificate."""

import asyncio

import pytest

from shoal import renewal
from shoal.cluster import tls
from shoal.cluster.site.certificates import make_certificate
from shoal.cluster.site.deployment import add_coordinators
from shoal.cluster.site.rotation import renew_certificates
from shoal.durable import write_private


async def look_once():
    renewing = asyncio.create_task(renewal.renew_forever())
    for _ in range(5):
        await asyncio.sleep(0)
    renewing.cancel()
    await asyncio.wait([renewing])


@pytest.mark.parametrize("make_context", [tls.peer_security, tls.public_tls])
@pytest.mark.parametrize("slip", ["another authority", "another coordinator", "a new authority"])
async def test_it_keeps_its_certificate_over_one_that_nobody_would_trust(
    tmp_path, monkeypatch, make_context, slip
):
    monkeypatch.setattr(renewal, "LOOK_S", 0)
    site = tmp_path / "ours"
    ours, neighbour = add_coordinators(site, ["a.example", "b.example"], {})
    authority = (site / "ca.pem").read_text(), (site / "ca.key").read_text()
    context, good = make_context(ours), ours.cert_file.read_bytes()
    if slip == "a new authority":
        renew_certificates(site, new_authority=True)
    else:
        [stranger] = add_coordinators(tmp_path / "theirs", ["a.example"], {})
        source = stranger if slip == "another authority" else neighbour
        write_private(ours.cert_file, source.cert_file.read_bytes())
    await look_once()
    assert context and renewal.in_use[ours.cert_file] == good

    write_private(ours.cert_file, renewed := make_certificate("c0", ["a.example"], *authority))
    await look_once()
    assert renewal.in_use[ours.cert_file] == renewed.encode()


async def test_after_a_restart_it_follows_the_new_authority(tmp_path, monkeypatch):
    monkeypatch.setattr(renewal, "LOOK_S", 0)
    [ours] = add_coordinators(tmp_path, ["a.example"], {})
    renew_certificates(tmp_path, new_authority=True)
    security = tls.peer_security(ours)
    renew_certificates(tmp_path, new_authority=False)
    await look_once()
    assert security and renewal.in_use[ours.cert_file] == ours.cert_file.read_bytes()
