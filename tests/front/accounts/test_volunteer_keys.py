"""API keys for credit, and each account's use."""

import asyncio
import json
import random
from unittest.mock import Mock

import msgspec
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer
from click.testing import CliRunner

from shoal.cli.main import main
from shoal.cluster.bans import Bans
from shoal.config.secrets import admin_key
from shoal.front.accounts import keys as accounts
from shoal.front.accounts.shares import ACCOUNT_PREFIX, ShareTerms
from shoal.front.accounts.volunteer_keys import VolunteerKeys
from shoal.ledger.writer import CreditWriter
from shoal.store import keys as suspension
from shoal.store.base import update
from shoal.worker.attestation import move_id
from shoal.worker.identity import FILE_NAME, Identity, load_identity, save_identity
from tests.browser.phone import open_phone, shows
from tests.front.scripted import chat, earn


@pytest.fixture
def settings(monkeypatch):
    monkeypatch.setattr(accounts, "KEY_TRUSTED_S", 0)
    return {"api_keys": True}


async def shoal(*words):
    return await asyncio.to_thread(CliRunner().invoke, main, [str(word) for word in words])


async def keys(rig, *words):
    done = await shoal("keys", *words, "--url", rig.urls[0], "--admin-key", admin_key(rig.roles[0].settings))
    assert done.exit_code == 0, done.output
    return done.output


async def ask(rig, folder):
    return await shoal("identity", "api-key", rig.urls[0], "--dir", folder)


async def works(rig, key, front=0):
    return (await rig.ask(chat(), front=front, Authorization=f"Bearer {key}"))[0] == 200


async def test_a_key_needs_the_operators_leave_and_credit_and_its_use_is_shown(rig, tmp_path):
    device = load_identity(tmp_path).id
    await earn(rig, device, 99)
    assert "gives volunteers no" in (await ask(rig, tmp_path)).output
    await keys(rig, "volunteers", "--credit", 100, "--chats", 2)
    assert "needs 100 credit, and this device has 99" in (await ask(rig, tmp_path)).output
    await earn(rig, device, 250)
    first, second = [(await ask(rig, tmp_path)).stdout.strip() for _ in range(2)]
    assert not await works(rig, first) and await works(rig, second)
    status, reply = await rig.ask(chat(), Authorization=f"Bearer {second}")

    (listed,) = json.loads(await keys(rig, "list", "--json"))["accounts"]
    computed = reply["usage"]["total_tokens"] - reply["usage"]["prompt_tokens_details"]["cached_tokens"]
    assert (status, listed["chats"], listed["requests"], listed["tokens"]) == (200, 6, 2, 2 * computed)
    await keys(rig, "volunteers", "--credit", 300)
    assert json.loads(await keys(rig, "list", "--json"))["accounts"][0]["chats"] == 1
    await keys(rig, "volunteers", "--off")
    assert not await works(rig, second)


async def test_keys_that_were_ended_stay_so_when_volunteers_may_ask_again(rig, tmp_path):
    await earn(rig, load_identity(tmp_path).id, 1)
    await keys(rig, "volunteers", "--credit", 1)
    ended, named = (
        (await ask(rig, tmp_path)).stdout.strip(),
        (await keys(rig, "create", "device-lab")).strip(),
    )
    await keys(rig, "volunteers", "--off")
    await keys(rig, "volunteers", "--credit", 1)
    assert not await works(rig, ended) and await works(rig, named)
    assert [each["revoked"] for each in json.loads(await keys(rig, "list", "--json"))["accounts"]] == [
        True,
        False,
    ]
    assert await works(rig, (await ask(rig, tmp_path)).stdout.strip())


async def test_new_terms_leave_a_suspended_volunteer_among_those_that_all_reinstates(rig, tmp_path):
    await earn(rig, device := load_identity(tmp_path).id, 1)
    await keys(rig, "volunteers", "--credit", 1)
    ended, account = (await ask(rig, tmp_path)).stdout.strip(), ACCOUNT_PREFIX + device
    await update(rig.store, suspension.PREFIX + account, lambda value: suspension.suspended(value, "restore"))
    await keys(rig, "volunteers", "--off")
    await keys(rig, "volunteers", "--credit", 1)
    await suspension.reinstate(rig.store, await suspension.suspended_accounts(rig.store, "restore"))
    assert not await works(rig, ended) and (await ask(rig, tmp_path)).exit_code == 0


async def test_a_head_request_leaves_the_terms(rig):
    await keys(rig, "volunteers", "--credit", 1234)
    headers = {"Authorization": f"Bearer {admin_key(rig.roles[0].settings)}"}
    assert (await rig.session.head(f"{rig.urls[0]}/v1/volunteer-terms", headers=headers)).status == 200
    assert "1,234" in await keys(rig, "volunteers")


async def test_volunteers_stand_in_line_as_one_tenant_but_keep_their_own_accounts(rig, tmp_path):
    await keys(rig, "volunteers", "--credit", 1)
    given = [await keys(rig, "create", "device-lab")]
    for folder in tmp_path / "a", tmp_path / "b":
        await earn(rig, load_identity(folder).id, 1)
        given.append((await ask(rig, folder)).stdout)
    assert all([await works(rig, key.strip()) for key in given])
    named, first, second = [(await rig.next_stream()).start for _ in given]
    assert first.in_queue_as == second.in_queue_as != named.in_queue_as == "device-lab"
    assert first.account != second.account


async def test_a_key_stands_in_line_for_its_devices_owner_however_that_is_spelt(rig, tmp_path):
    await keys(rig, "volunteers", "--credit", 1)
    writer, sharers = CreditWriter(rig.store), []
    await writer.commit()
    for number, owner in enumerate(["Ada  L", "ada l", "bob", None, None]):
        device = load_identity(folder := tmp_path / str(number)).id
        writer.describe(device, None, owner)
        writer.credit(device, *writer.issue(device, 1), 1)
        await writer.commit()
        assert await works(rig, (await ask(rig, folder)).stdout.strip())
        sharers.append((await rig.next_stream()).start.in_tenant_as)
    assert sharers[0] == sharers[1] and len(set(sharers)) == 4


async def test_a_volunteer_undoes_no_revocation_and_no_ban(rig, tmp_path):
    device = load_identity(tmp_path).id
    await earn(rig, device, 1)
    await keys(rig, "volunteers", "--credit", 1)
    key = (await ask(rig, tmp_path)).stdout.strip()
    rig.roles[0].bans = Bans().with_ban(device, True)
    assert not await works(rig, key) and "banned" in (await ask(rig, tmp_path)).output
    assert "banned" in (await rig.ask(chat(), Authorization=f"Bearer {key}"))[1]["error"]["message"]
    rig.roles[0].bans = Bans()
    assert await works(rig, key)
    await keys(rig, "revoke", f"device-{device}")
    assert not await works(rig, key) and "revoked" in (await ask(rig, tmp_path)).output


async def test_a_signature_is_good_once_for_its_own_id_and_cluster(rig, tmp_path):
    owner, thief = (load_identity(tmp_path / name) for name in "ab")
    await earn(rig, owner.id, 1)
    await keys(rig, "volunteers", "--credit", 1)
    url = rig.urls[0]
    nonce = (await rig.get(path := f"/v1/volunteer-keys/{owner.id}"))[1]["nonce"]
    statuses = []
    for signer, signed_url in (thief, url), (owner, "https://other.example"), (owner, url), (owner, url):
        asked = signer.credentials().ask_for_key(signed_url, owner.id, nonce)
        statuses.append((await rig.session.post(url + path, data=msgspec.json.encode(asked))).status)
    assert statuses == [400, 400, 200, 409]


async def test_a_host_that_passes_on_another_clusters_offer_gets_no_key_and_ends_none(rig, tmp_path):
    await earn(rig, load_identity(tmp_path).id, 1)
    await keys(rig, "volunteers", "--credit", 1)
    alias = rig.urls[0].replace("127.0.0.1", "LocalHost")
    own = (await shoal("identity", "api-key", alias, "--dir", tmp_path)).stdout.strip()

    async def pass_on(request):
        got = await rig.session.request(request.method, rig.urls[0] + request.path, data=await request.read())
        return web.json_response(await got.json(), status=got.status)

    async with RawTestServer(pass_on) as other:
        done = await shoal("identity", "api-key", other.make_url(""), "--dir", tmp_path)
    assert not done.stdout and f"for {rig.urls[0]}. If you mean that cluster" in done.stderr
    assert await works(rig, own)


async def test_an_id_from_the_first_release_gets_one_once_it_has_moved(rig, tmp_path):
    save_identity(identity := Identity("1" * 64, "5" * 64), tmp_path / FILE_NAME)
    await earn(rig, identity.id, 1)
    await keys(rig, "volunteers", "--credit", 1)
    assert "identity move" in (await ask(rig, tmp_path)).output
    await move_id(rig.session, rig.urls[0], identity)
    assert await works(rig, (await ask(rig, tmp_path)).stdout.strip(), front=1)


def test_splitting_credit_over_identities_gains_nothing():
    terms, rng = ShareTerms(1000), random.Random(0)
    for _ in range(200):
        parts = [rng.randrange(5000) for _ in range(rng.randrange(1, 30))]
        for name, whole in (terms.limits(sum(parts)) or {}).items():
            assert sum((terms.limits(part) or {name: 0})[name] for part in parts) <= whole


async def test_the_join_page_gives_one(rig, tmp_path):
    await keys(rig, "volunteers", "--credit", 1000)
    async with open_phone(tmp_path / "profile") as phone:
        page = await phone.new_page()
        await page.goto(f"{rig.urls[0]}/join")
        await page.tap("#get-key")
        await shows(page, "#key-notice", "needs 1,000 credit")
        await earn(rig, await page.inner_text("#device"), 2000)
        asked = []
        page.on("request", lambda request: "volunteer-keys" in request.url and asked.append(request.method))
        await page.locator("#get-key:enabled").evaluate("(button) => [button.click(), button.click()]")
        await shows(page, "#key-notice", "4,000 tokens a minute")
        assert asked == ["GET", "POST"]
        assert await page.evaluate("() => document.documentElement.scrollWidth <= innerWidth")
        assert await works(rig, await page.inner_text("#api-key"))


def test_a_front_behind_a_proxy_takes_no_signature_for_loopback():
    role = Mock(settings=Mock(front_url="https://a.example", url="http://127.0.0.1:8600"))
    assert VolunteerKeys(role, Mock(), Mock(), Mock())._spellings == {"https://a.example"}
