"""Through a tunnel, another cluster may answer at the ports on loopback that a page's cluster lists."""

import pytest

from shoal.wire import messages
from tests.browser import test_chat
from tests.browser.phone import join, shows
from tests.browser.scripted import Script
from tests.browser.test_chat import ends_with, reply, text
from tests.clusters import eventually

fronts = test_chat.fronts


async def name_cluster(phone, url, cluster, coordinators, dispatchers=(), **rest):
    directory = {"dispatchers": dispatchers, "coordinators": coordinators, "cluster": cluster} | rest
    headers = {"Access-Control-Allow-Origin": "*"}
    await phone.route(f"{url}/v1/directory", lambda route: route.fulfill(json=directory, headers=headers))


@pytest.mark.parametrize(("name", "is_trial"), [("other", False), ("", False), ("ours", True)])
async def test_the_chat_page_fails_over_only_within_its_cluster(fronts, phone, name, is_trial):
    tunnel, listed = fronts.urls
    await name_cluster(phone, tunnel, "ours", fronts.urls)
    await name_cluster(phone, listed, name, fronts.urls, trial_dispatchers=[] if is_trial else None)
    page = await fronts.open(phone)
    await phone.route(f"{tunnel}/v1/**", lambda route: route.abort())
    await fronts.say(page, "private", reply(text("yes")))
    await ends_with(page, "Trying again")
    assert not fronts.inputs
    await name_cluster(phone, listed, "ours", fronts.urls)
    await ends_with(page, "digest")


@pytest.mark.parametrize("name", ["other", ""])
async def test_a_tab_leaves_another_clusters_dispatcher(phone, script, name):
    script.cluster = "ours"
    await join(phone, script.url)
    other = await script.welcome(name)
    await eventually(lambda: other.closed or other.heartbeats)
    assert not other.heartbeats
    ours = await script.welcome("ours")
    await eventually(lambda: ours.heartbeats)


@pytest.mark.parametrize(("ours", "name"), [("ours", "other"), ("ours", ""), ("", "other"), ("", "")])
async def test_a_tab_does_not_follow_another_clusters_directory(phone, script, ours, name):
    async with Script().serve() as other:
        script.cluster, script.fronts = ours, [other.url] * 1000  # It picks one at random.
        await name_cluster(phone, other.url, name, [other.url], [other.device_url])
        page, peer = await join(phone, script.url), await script.next_peer()
        await peer.hear(messages.Hello)
        peer.connection.close()
        await shows(page, "#detail", "Another cluster answers")


async def test_a_tab_knows_its_cluster_by_the_name_that_a_rotation_gave(phone, script):
    directory = {"dispatchers": [script.device_url], "coordinators": [], "cluster": "ours", "renamed": "new"}
    await phone.route(f"{script.url}/v1/directory", lambda route: route.fulfill(json=directory))
    await join(phone, script.url)
    ours = await script.welcome("new")
    await eventually(lambda: ours.closed or ours.heartbeats)
    assert ours.heartbeats


async def test_a_tab_that_meets_another_cluster_tries_its_own_pages_relay(phone, script):
    asked = []
    async with Script().serve() as other:
        script.cluster, script.fronts, script.is_away = "ours", [other.url], asked.append
        other.cluster = "other"
        await join(phone, script.url)
        await script.welcome("other")
        await eventually(lambda: any(path.startswith("/relay/") for path in asked))


async def test_a_tab_leaves_a_lost_fleet_whose_page_it_is(phone, script):
    async def answer(route, fleet, own, other):
        asked.append(route.request.url)
        if fleet in lost:
            return await route.abort()
        about = {"cluster": "ours", "fleet": fleet, "offered": [[own.url]], "elsewhere": [other.url]}
        directory = {"dispatchers": [own.device_url], "coordinators": [own.url]} | about
        await route.fulfill(json=directory, headers={"Access-Control-Allow-Origin": "*"})

    lost, asked = [], []
    async with Script().serve() as asia:
        await phone.route(f"{script.url}/v1/directory*", lambda route: answer(route, "main", script, asia))
        await phone.route(f"{asia.url}/v1/directory*", lambda route: answer(route, "asia", asia, script))
        await join(phone, script.url)
        peer = await script.welcome("ours")
        assert all(url.startswith(script.url) for url in asked)
        assert any(url.endswith("&admission=") for url in asked)  # So a closed fleet offers it the open ones.
        lost.append("main")
        peer.connection.close()
        moved = await asia.welcome("ours")
        await eventually(lambda: moved.heartbeats)
