"""An id from the first release moves to its key: once, and only when its volunteer says so."""

import asyncio
import contextlib
import secrets
import shlex
import time

import pytest
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.deploy.local import SHOAL
from shoal.errors import BadInput
from shoal.front.accounts import attestations
from shoal.front.accounts.credits import Credits
from shoal.ledger.attestations import PREFIX, UNEARNED, UNEARNED_KEPT_S
from shoal.ledger.balances import Balances
from shoal.wire.credentials import id_of_secret, seal_attestation
from shoal.worker.attestation import fetch_attestation, move_id
from shoal.worker.identity import FILE_NAME, Identity, load_identity, save_identity
from tests.front.scripted import earn


def old_identity():
    return Identity(secrets.token_hex(32), secrets.token_hex(32))


async def shoal(*words):
    return await asyncio.to_thread(CliRunner().invoke, main, [str(word) for word in words])


async def test_a_worker_shows_no_secret_and_names_the_step_that_does(rig, tmp_path):
    folder, url = tmp_path / "old worker", rig.urls[0]
    save_identity(Identity(secret="5" * 64), folder / FILE_NAME)
    command = *SHOAL, "worker", url, "--budget", "1MB", "--dir", folder, "--on-battery"
    worker = await asyncio.create_subprocess_exec(*command, stderr=asyncio.subprocess.PIPE)
    said = (await worker.communicate())[1].decode()
    assert worker.returncode and await rig.store.scan(PREFIX) == []
    for _ in range(2):
        assert (await shoal(*shlex.split(said.partition("Run: shoal")[2]))).exit_code == 0
    identity = load_identity(folder)
    assert identity.id == id_of_secret(b"5" * 64)
    assert await fetch_attestation(rig.session, rig.urls[1], identity) == seal_attestation(
        rig.roles[0].secret("cluster id"), identity.id, identity.credentials().public_key
    )


async def test_the_secret_counts_once(rig):
    identity = old_identity()
    await move_id(rig.session, rig.urls[0], identity)
    thief = Identity("2" * 64, identity.secret)
    url = f"{rig.urls[1]}/v1/deeds/{thief.id}/{thief.credentials().public_key}"
    assert (await rig.session.post(url, data=thief.secret)).status == 409
    with pytest.raises(BadInput, match="shoal store rebind"):
        await fetch_attestation(rig.session, rig.urls[0], thief)


async def test_junk_and_public_keys_move_nothing(rig):
    public_key = bytes.fromhex("b" * 64)
    url = f"{rig.urls[0]}/v1/deeds/{id_of_secret(public_key)}/{'c' * 64}"
    for body, status in (b"", 400), (bytes(64), 400), (b"5" * 64, 400), (public_key, 400), (bytes(65), 413):
        assert (await rig.session.post(url, data=body)).status == status
    assert await rig.store.scan(PREFIX) == []


async def test_made_up_ids_are_few_and_pass_and_hold_up_no_id_that_has_earned(rig):
    earner, late, *made_up = (old_identity() for _ in range(attestations.UNEARNED_AT_ONCE + 20))
    await earn(rig, earner.id, 5)
    for identity in late, *made_up:
        with contextlib.suppress(ConnectionError):
            await move_id(rig.session, rig.urls[0], identity)
    await move_id(rig.session, rig.urls[0], earner)
    await earn(rig, late.id, 5)

    sweeper = attestations.Attestations(rig.store, Credits(rig.store), b"", None)
    await sweeper.sweep(time.time())
    assert len(await rig.store.scan(PREFIX)) == attestations.UNEARNED_AT_ONCE + 1
    await sweeper.sweep(time.time() + UNEARNED_KEPT_S)
    assert {key for key, _ in await rig.store.scan(PREFIX)} == {PREFIX + earner.id, PREFIX + late.id}
    assert await rig.store.scan(UNEARNED) == []


async def test_a_move_that_a_restore_forgets_can_be_made_again_and_changes_no_credit(rig):
    identity, url = old_identity(), rig.urls[0]
    await earn(rig, identity.id, 7)
    await move_id(rig.session, url, identity)
    attestation = await fetch_attestation(rig.session, url, identity)
    await rig.store.delete(PREFIX + identity.id)
    assert await fetch_attestation(rig.session, url, identity) is None
    await move_id(rig.session, url, identity)
    assert await fetch_attestation(rig.session, url, identity) == attestation
    assert await Balances(rig.store).page() == {identity.id: 7}
