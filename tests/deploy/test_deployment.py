"""The deployment guide's steps, with three loopback addresses for its three machines."""

import asyncio
import ssl

import aiohttp
import pytest

from shoal.config.ports import reserve_ports
from shoal.config.settings import load_settings
from shoal.config.tls import peer_security, public_tls
from shoal.deploy.certificates import make_authority, make_certificate
from shoal.deploy.deployment import add_coordinators
from shoal.deploy.local import SHOAL, ProcessGroup
from shoal.errors import BadInput
from shoal.model.toy import make_toy
from shoal.system.durable import write_private
from shoal.wire.tls import client_context
from tests.cluster.sites import HOSTS, shoal
from tests.clusters import chat, chat_body, reference_reply, status_when


@pytest.fixture
def start(tmp_path):
    groups = []

    def start(name, *arguments):
        groups.append(ProcessGroup([*SHOAL, *map(str, arguments)], tmp_path / f"{name}.log"))
        groups[-1].start()
        return groups[-1]

    yield start
    for group in groups:
        group.kill()


def test_secrets_are_private_and_a_later_coordinator_joins_the_same_store(tmp_path):
    shoal("init", tmp_path, "a.example", "10.0.0.2,b.example", "c.example")
    shoal("init", tmp_path, "d.example")
    for path in tmp_path.rglob("*"):
        assert path.name == "ca.pem" or not path.stat().st_mode & 0o077, path
    assert not list(tmp_path.glob("*/ca.key"))
    second, fourth = (load_settings(tmp_path / name / "shoal.toml") for name in ("c1", "c3"))
    assert (second.url, second.peer_host, second.api_keys) == ("https://b.example:8600", "10.0.0.2", True)
    assert (fourth.store_members, fourth.count("store")) == (second.store_members, 0)
    assert fourth.secret_file.read_text() == second.secret_file.read_text()


def test_hosts_that_are_added_one_at_a_time_are_three_members(tmp_path):
    said = [shoal("init", tmp_path, f"{host}.example") for host in "abcd"]
    for name in "c0", "c1", "c2", "c3":
        assert list(load_settings(tmp_path / name / "shoal.toml").store_members) == ["c0", "c1", "c2"]
    assert "only while both run" in said[1] and "--bootstrap" not in said[2]


def test_a_lost_secret_founds_no_new_authority_and_a_public_ipv6_address_is_listened_on(tmp_path):
    [settings] = add_coordinators(tmp_path, ["10.0.0.2,2001:db8::2"], {})
    assert settings.listen == "::"
    authority = (tmp_path / "ca.key").read_text()
    (tmp_path / "secret").unlink()
    with pytest.raises(BadInput, match="copy it back"):
        add_coordinators(tmp_path, ["b.example"], {})
    assert (tmp_path / "ca.key").read_text() == authority


async def test_a_public_certificate_serves_the_public_and_peers_keep_the_clusters_own(tmp_path):
    authority, authority_key = make_authority()
    (tmp_path / "public-ca.pem").write_text(authority)
    write_private(
        tmp_path / "public.pem", make_certificate("public", ["127.0.0.1"], authority, authority_key)
    )
    public = {
        "public_cert_file": str(tmp_path / "public.pem"),
        "public_key_file": str(tmp_path / "public.pem"),
    }
    [settings] = add_coordinators(tmp_path / "site", ["127.0.0.1"], public)
    peers = peer_security(settings)

    async def shake_hands(server_tls, client_tls):
        async with await asyncio.start_server(
            lambda _, w: w.close(), "127.0.0.1", 0, ssl=server_tls
        ) as server:
            _, writer = await asyncio.open_connection(*server.sockets[0].getsockname(), ssl=client_tls)
            writer.close()

    await shake_hands(public_tls(settings), client_context(tmp_path / "public-ca.pem"))
    await shake_hands(peers.server_tls, peers.client_tls)
    with pytest.raises(ssl.SSLCertVerificationError):
        await shake_hands(public_tls(settings), peers.client_tls)


@pytest.mark.cluster
async def test_three_machines_serve_over_tls_and_only_to_keys(tmp_path, start):
    site, port = tmp_path / "site", reserve_ports(16)
    settings = ["cores=2", 'dir="data"', f"port={port}", f"first_port={port + 1}"]
    shoal("init", site, *HOSTS, *(f"--set={setting}" for setting in settings))
    coordinators = [
        start(name, "coordinator", "--config", site / name / "shoal.toml", "--bootstrap")
        for name in ("c0", "c1", "c2")
    ]
    url, ca = f"https://{HOSTS[0]}:{port}", site / "ca.pem"
    status = await status_when(
        url, lambda status: len(status["coordinators"]) == 3, watched=coordinators, ca=ca
    )

    model = make_toy(tmp_path / "toy")
    publishing = "model", "publish", tmp_path / "toy"
    trusting = {"SHOAL_URL": url, "SHOAL_CA": str(ca)}
    admin = trusting | {"SHOAL_ADMIN_KEY": (site / "admin.key").read_text()}
    assert "--ca" in shoal(*publishing, check=False, SHOAL_URL=url)
    assert "admin key" in shoal(*publishing, check=False, **trusting)
    assert model.version in shoal(*publishing, **admin)

    worker = start("worker", "worker", url, "--budget", "1GB", "--dir", tmp_path / "worker", "--ca", ca)
    key = {"Authorization": f"Bearer {shoal('keys', 'create', 'ada', **admin)}"}
    await status_when(url, lambda status: not status["uncovered_slices"], watched=[worker], ca=ca, ready=True)
    assert await chat(url, chat_body(1), key, ca) == reference_reply(tmp_path / "toy", chat_body(1))

    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=client_context(ca))) as session:
        assert (await session.post(f"{url}/v1/chat/completions", json=chat_body(1))).status == 401
        peer_port = load_settings(site / "c0" / "shoal.toml").peer_port("origin")
        assert (await session.get(f"https://{HOSTS[0]}:{peer_port}/{model.version}")).status == 401
        with pytest.raises(aiohttp.ClientError):
            await session.get(f"http://{HOSTS[0]}:{port}/healthz")
    assert all(each["origin_url"].startswith("https://") for each in status["coordinators"])
