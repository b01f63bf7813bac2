"""What operators do to a deployment keeps its request ids, API keys and credit."""

import asyncio
import re
import shutil
import socket
import ssl
from datetime import timedelta

import aiohttp
import pytest
from cryptography import x509

from shoal.config.secrets import read_secrets
from shoal.deploy.certificates import make_certificate
from shoal.system.durable import write_private
from tests.cluster.sites import HOSTS, Site, shoal
from tests.clusters import TIMEOUT_S, chat_body, eventually, readiness_when, roles_of

pytestmark = pytest.mark.cluster
UNSEEDED = chat_body(seed=None)


@pytest.fixture
def site(tmp_path):
    with Site(tmp_path) as site:
        yield site


async def check_kept(site, key, answer, earned):
    kept = await site.credits()
    assert kept.keys() == earned.keys() and all(kept[device] >= earned[device] for device in earned)
    assert await site.chat(key, UNSEEDED, "kept") == answer
    with pytest.raises(AssertionError, match="id_reused"):
        await site.chat(key, chat_body(5), "kept")


async def restore(site, backup):
    config, members = ("--config", site.configs[0]), []
    if len(site.configs) > 1:
        members = [
            site.run("serve", "store", "serve", "--bootstrap", "--config", each) for each in site.configs
        ]
        shoal("store", "status", "--wait", TIMEOUT_S, *config)
    said = shoal("store", "restore", "--replace", backup, "--yes", *config)
    await asyncio.gather(*(member.stop(TIMEOUT_S) for member in members))
    return said


def served_certificate(host, port):
    return x509.load_pem_x509_certificate(ssl.get_server_certificate((host, port)).encode())


async def test_one_host_grows_to_three_and_then_rotates_its_secrets(site):
    site.init(HOSTS[0])
    key = await site.found()
    answer, earned = await site.chat(key, UNSEEDED, "kept"), await site.credits()

    first_admin_key = (site.folder / "admin.key").read_text()
    shoal("rotate", "admin-key", site.folder)
    assert "ada" in site.admin("keys", "list")
    for command in (("keys", "list"), ("model", "publish", site.root / "toy")):
        assert "admin key" in site.admin(*command, key=first_admin_key, check=False)

    assert "already running" in shoal("rotate", "secret", site.folder, check=False)
    assert "Stop c0" in site.init(*HOSTS[1:])
    await site.stop()
    await site.start("--bootstrap")
    await check_kept(site, key, answer, earned)
    await site.check_new_chat(key, 1)
    assert not (site.folder / "c0" / "data" / "store.sqlite").exists()

    await site.stop()
    before = read_secrets(site.folder / "secret")
    shoal("rotate", "secret", site.folder)
    after = read_secrets(site.folder / "c2" / "secret")
    assert after.current != before.current and list(after.for_tickets()) == [after.derive("tickets")]
    await site.start()
    await check_kept(site, key, answer, earned)
    await site.check_new_chat(key, 2)


@pytest.mark.parametrize("hosts", [1, 3])
async def test_recovery_from_a_backup_serves_again_and_brings_no_revoked_key_back(site, hosts):
    site.init(*HOSTS[:hosts])
    key, revoked = await site.found(), site.admin("keys", "create", "eve")
    answer, earned = await site.chat(key, UNSEEDED, "kept"), await site.credits()
    backup, config = site.root / "backup", ("--config", site.configs[0])
    shoal("store", "backup", backup, *config)
    site.admin("keys", "revoke", "eve")
    await site.stop()
    for folder in site.folder.glob("*/data"):
        shutil.rmtree(folder)

    assert "suspended: ada eve" in await restore(site, backup)
    await site.start()
    site.admin("model", "publish", site.root / "toy")
    assert site.admin("keys", "list").count("suspended") == 2
    with pytest.raises(AssertionError, match="shoal store reinstate"):
        await site.chat(key, chat_body(1), "suspended")
    assert "suspended: eve" in shoal("store", "reinstate", "ada", *config)

    await check_kept(site, key, answer, earned)
    await site.check_new_chat(key, 1)
    with pytest.raises(AssertionError, match="invalid_api_key"):
        await site.chat(revoked, chat_body(1), "revoked")


async def test_a_restored_leader_outranks_the_epochs_that_coordinators_remember(site):
    site.init(*HOSTS)
    key, config = await site.found(), ("--config", site.configs[0])
    shoal("store", "backup", site.root / "backup", *config)
    for _ in range(2):
        status = await site.status_when(lambda status: True)
        leader = site.coordinators[int(status["leader"].removeprefix("c"))]
        roles_of({"pgid": leader.pgid}, "steward")[0].kill()
        await site.status_when(lambda now, before=status: now["epoch"] > before["epoch"])
    await site.stop()
    for folder in site.folder.glob("*/data/store"):
        shutil.rmtree(folder)
    await restore(site, site.root / "backup")
    await site.start()
    assert (await site.status_when(lambda status: True))["epoch"] > status["epoch"] + 1
    shoal("store", "reinstate", "--all", *config)
    await site.check_new_chat(key, 1)


async def test_a_stopped_stores_file_is_whole_and_serves_later_only_by_a_restore_that_keeps_the_bans(site):
    site.init(HOSTS[0])
    key, store = await site.found(), site.folder / "c0" / "data" / "store.sqlite"
    answer, earned = await site.chat(key, UNSEEDED, "kept"), await site.credits()
    await site.stop()
    snapshot = shutil.copy(store, site.root / "snapshot")
    await site.start()
    site.admin("ban", "add", "192.0.2.7")
    await site.stop()

    def remove_store():
        for path in store.parent.glob("store.sqlite*"):
            path.unlink()

    remove_store()
    shutil.copy(snapshot, store)
    refusing = site.run("refusing", "coordinator", "--config", site.configs[0], "--bootstrap")
    await eventually(lambda: "gone back in time" in refusing.log.read_text())
    await readiness_when(site.url, 503, site.ca)
    await refusing.stop(TIMEOUT_S)

    remove_store()
    await restore(site, snapshot)
    shoal("store", "reinstate", "ada", "--config", site.configs[0])
    await site.start()
    await check_kept(site, key, answer, earned)
    assert "192.0.2.7" in site.admin("ban", "list")


async def test_another_version_takes_over_from_one_whose_files_are_lost(site):
    site.init(HOSTS[0])
    key = await site.found()
    await site.stop()
    shutil.rmtree(site.folder / "c0" / "data" / "library")
    shutil.rmtree(site.root / "toy")
    shoal("model", "toy", site.root / "toy", "--seed", 7)
    await site.start()
    await readiness_when(site.url, 503, site.ca)
    async with asyncio.timeout(TIMEOUT_S), site.session() as session:
        while not re.search(
            r"^shoal_ready.* 0", await (await session.get(f"{site.url}/metrics")).text(), re.M
        ):
            await asyncio.sleep(0.1)
    site.admin("model", "publish", site.root / "toy")
    await site.check_new_chat(key, 1)


async def test_a_renewed_certificate_is_served_at_once_and_an_expired_one_is_announced(site):
    site.init(*HOSTS)
    key = await site.found()
    ports = site.port, *range(site.port + 1, site.port + 9)
    first = served_certificate(HOSTS[0], site.port)
    assert first.not_valid_after_utc - first.not_valid_before_utc <= timedelta(days=825)

    authority = site.ca.read_text(), (site.folder / "ca.key").read_text()
    expired = make_certificate("c0", [HOSTS[0]], *authority, lifetime=timedelta(hours=-1))
    write_private(site.folder / "c0" / "coordinator.pem", expired)
    await eventually(lambda: "has expired" in site.coordinators[0].log.read_text())
    # Each process takes the file up by itself, and the front answers for the one that it serves.
    await eventually(lambda: served_certificate(HOSTS[0], site.port) != first)
    async with aiohttp.ClientSession() as session, session.get(f"{site.url}/readyz", ssl=False) as response:
        assert (response.status, "has expired" in await response.text()) == (503, True)

    shoal("rotate", "certificates", site.folder)
    renewed = x509.load_pem_x509_certificate((site.folder / "c0" / "coordinator.pem").read_bytes())
    await eventually(lambda: all(served_certificate(HOSTS[0], port) == renewed for port in ports))
    await site.check_new_chat(key, 1)


@pytest.mark.skipif(not socket.has_dualstack_ipv6(), reason="this machine has no IPv6")
async def test_listening_on_every_address_takes_ipv4_too(site):
    site.init(HOSTS[0], more=['listen="::"'])
    await site.check_new_chat(await site.found(), 1)
    for port in (site.port, *range(site.port + 3, site.port + 9)):
        for host in ("127.0.0.1", "::1"):
            socket.create_connection((host, port)).close()


async def test_the_fronts_port_alone_gives_slices_and_reaches_dispatchers(site):
    site.init(HOSTS[0], more=[f'origin_url="https://{HOSTS[0]}:{site.port + 5}/"'])
    await site.check_new_chat(await site.found(), 1)
    manifest = site.model.manifest
    async with site.session() as session:
        got = await session.get(
            f"{site.url}/slices/{manifest.slices[0][0].hash}", headers={"Range": "bytes=9-"}
        )
        assert await got.read() == site.model.read(manifest.slices[0][0].hash)[9:]
        assert (await session.get(f"{site.url}/slices/{manifest.ends.hash}")).status == 404
        assert (await session.get(f"{site.url}/relay/{HOSTS[0]}:{site.port + 3}")).status == 404
        async with session.ws_connect(f"{site.url}/relay/{HOSTS[0]}:{site.port + 6}") as relayed:
            await relayed.send_bytes(b"no greeting")
            assert (await relayed.receive(TIMEOUT_S)).type is aiohttp.WSMsgType.BINARY


async def test_a_device_that_reaches_only_the_fronts_port_works(site):
    site.init(HOSTS[0], more=[f'front_url="{site.url}/"'])
    await site.start("--bootstrap")
    site.admin("model", "publish", site.root / "toy")
    await site.stop()
    [config] = site.configs  # Nothing listens at the address that devices are given from now on.
    config.write_text(
        config.read_text().replace(f'public_host = "{HOSTS[0]}"', f'public_host = "{HOSTS[1]}"')
    )
    shoal("rotate", "certificates", site.folder)
    await site.start()
    site.run("worker", "worker", site.url, "--budget", "1GB", "--dir", site.root / "w", "--ca", site.ca)
    await site.check_new_chat(site.admin("keys", "create", "ada"), 1)


@pytest.mark.parametrize("hosts", [1, 3])
async def test_no_bootstrap_file_outlives_its_start_and_a_lost_store_stays_shut(site, hosts):
    site.init(*HOSTS[:hosts])
    await site.found()
    await site.stop()
    files = [config.parent / "data" / "bootstrap" for config in site.configs]
    for file in files:
        file.touch()
    # One member alone reaches no store, so it is not the store's answer that removes the file.
    first = site.run("alone", "coordinator", "--config", site.configs[0])
    await eventually(lambda: "started" in first.log.read_text())
    first.kill()
    assert not files[0].exists()
    for file in files[1:]:
        file.unlink()

    for data in site.folder.glob("*/data/store/data"):
        shutil.rmtree(data)
    for data in site.folder.glob("*/data/store.sqlite*"):
        data.unlink()
    if hosts == 1:
        assert "store.sqlite is gone" in shoal("coordinator", "--config", site.configs[0], check=False)
        return
    again = [site.run(f"again-{at}", "coordinator", "--config", each) for at, each in enumerate(site.configs)]
    await eventually(lambda: "every member is empty" in again[0].log.read_text())


async def test_what_starts_again_keeps_its_certificate_over_files_that_no_peer_trusts(site):
    site.init(*HOSTS)
    key = await site.found()
    good = served_certificate(HOSTS[0], site.port)
    shoal("init", other := site.root / "other", HOSTS[0])
    for name in "ca.pem", "coordinator.pem":
        write_private(site.folder / "c0" / name, (other / "c0" / name).read_bytes())
    await eventually(lambda: "the old certificate stays" in site.coordinators[0].log.read_text())
    crashed = roles_of({"pgid": site.coordinators[0].pgid}, "front", "engine", "dispatcher", "store")
    for process in crashed:
        process.kill()
    await eventually(lambda: not any(process.is_running() for process in crashed))
    await readiness_when(site.url, 200, site.ca)
    assert served_certificate(HOSTS[0], site.port) == good
    shoal("store", "status", "--wait", TIMEOUT_S, "--config", site.configs[1])
    await site.check_new_chat(key, 1)


async def test_a_secret_that_was_replaced_does_not_come_back_from_an_old_copy_of_the_site(site):
    site.init(HOSTS[0])
    old = shutil.copytree(site.folder, site.root / "old")
    shoal("rotate", "secret", site.folder)
    latest = shutil.copy(site.folder / "c0" / "secret", site.root / "latest")
    await site.start("--bootstrap")
    strays = []
    for what in "admin-key", "secret":  # The second is new, but can't open what the latest has sealed.
        shoal("rotate", what, old)
        strays.append(shutil.copy(old / "c0" / "secret", site.root / what))
        shutil.copy(strays[-1], site.folder / "c0" / "secret")
        assert "old copy" in site.admin("keys", "list", key=(old / "admin.key").read_text(), check=False)
    await site.stop()
    for stray in strays:
        shutil.copy(stray, site.folder / "c0" / "secret")
        assert "old copy" in shoal("coordinator", "--config", site.configs[0], check=False)
    for path in old / "secret", old / "c0" / "secret":
        shutil.copy(latest, path)
    shoal("rotate", "secret", old)
    shutil.copy(old / "c0" / "secret", site.folder / "c0")
    await site.start()
    site.admin("keys", "list", key=(old / "admin.key").read_text())


async def test_a_key_ends_for_good_although_nobody_has_used_the_next(site):
    site.init(HOSTS[0])
    await site.start("--bootstrap")
    path, note = site.folder / "c0" / "secret", site.folder / "c0" / "data" / "known-secrets"
    first, noted = read_secrets(path), note.read_text()
    write_private(path, first.with_new_admin_key().text())
    await eventually(lambda: note.read_text() != noted)
    write_private(path, first.text())
    assert "old copy" in site.admin("keys", "list", key=first.admin_key, check=False)


async def test_a_folder_that_knows_of_no_later_key_takes_no_replaced_one(site):
    site.init(HOSTS[0])
    path = site.folder / "c0" / "secret"
    first = read_secrets(path)
    shoal("rotate", "admin-key", site.folder)
    await site.found()
    await site.stop()
    write_private(path, first.text())
    (site.folder / "c0" / "data" / "known-secrets").unlink()
    await site.start()
    for command in ("keys", "create", "eve"), ("model", "publish", site.root / "toy"):
        assert "has been replaced" in site.admin(*command, key=first.admin_key, check=False)
    shoal("rotate", "admin-key", site.folder)
    assert "eve" not in site.admin("keys", "list").split()
