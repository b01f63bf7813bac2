"""The join page against a scripted dispatcher."""

import subprocess
from urllib.parse import urlsplit

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer as Server

from shoal.deploy.local import SHOAL
from shoal.front import pages
from shoal.model.experts.compact import compact
from shoal.model.experts.expert import compute
from shoal.model.experts.work import BOTH, PROOFS, SUMS, encode_work
from shoal.wire import frames, messages, sockets
from shoal.worker.identity import load_identity
from tests.browser.phone import join, open_phone, shows
from tests.browser.scripted import hash_of, load, make_files, serving, ticket
from tests.clusters import eventually
from tests.model.expert_cases import random_work, wild_work


async def assert_computes(peer, files, work):
    call = next(peer.calls)
    peer.call(call, list(range(len(files))), encode_work(work))
    sums, proofs = compute(load(files), encode_work(work))
    assert await peer.result() == (call, sums, proofs if work.wants & PROOFS else b"")
    peer.say(messages.Fates(used=[call]))


async def test_the_committed_webassembly_gives_the_bits_of_the_present_c(phone, script, rng):
    """If this fails after a change to the kernels, run `make wasm`."""
    await join(phone, script.url)
    peer, held = await script.welcome(), []
    for hidden, intermediate in [(16, 16), (64, 32), (208, 96), (1024, 528)]:
        files = make_files(rng, 2, hidden, intermediate)
        held += files
        script.grant(peer, *files)
        await peer.holds(*held)
        for _ in range(60):
            await assert_computes(peer, files, wild_work(rng, load(files)))


async def test_a_call_with_a_nonce_gets_a_compact_proof_and_its_claim_an_exact_one(phone, script, rng):
    await join(phone, script.url)
    peer, held = await script.welcome(), []
    for hidden, intermediate in [(16, 16), (208, 96), (64, 2048)]:
        files = make_files(rng, 2, hidden, intermediate)
        held += files
        script.grant(peer, *files)
        await peer.holds(*held)
        for _ in range(15):
            call, nonce, work = (
                next(peer.calls),
                rng.bytes(32),
                encode_work(wild_work(rng, load(files))._replace(wants=PROOFS)),
            )
            peer.call(call, [0, 1], work, nonce=nonce)
            _, exact = compute(load(files), work)
            assert await peer.result() == (call, b"", compact(load(files), work, exact, nonce + ticket(1)))
    peer.say(messages.Fates(unchecked=[call]))
    assert (await peer.hear(frames.Claim)).proofs == exact != b""


async def test_a_result_that_chromium_fragments_is_put_together(phone, script, rng, monkeypatch):
    fragments, on_fragment = [], sockets.Socket._on_fragment

    def count(socket, payload, is_last):
        fragments.append(len(payload))
        on_fragment(socket, payload, is_last)

    monkeypatch.setattr(sockets.Socket, "_on_fragment", count)
    files = make_files(rng, 1, 256, 2048)
    _, peer = await serving(phone, script, files)
    await assert_computes(peer, files, random_work(rng, load(files), rows=80, picks=4))
    assert len(fragments) > 1 and sum(fragments) > frames.MAX_FRAME_BYTES // 2


async def test_it_declines_what_it_cannot_compute_and_goes_on(phone, script, rng):
    files = make_files(rng, 2)
    _, peer = await serving(phone, script, files)
    work = random_work(rng, load(files[1:]), 2, 2)
    good = encode_work(work)
    peer.connection.send(b"\x01short")
    for call, (leases, data) in enumerate([([9], good), ([0], good), ([], good), ([1], good[:-1])]):
        peer.call(call, leases, data)
        assert await peer.hear(messages.Decline) == messages.Decline(call)
    await assert_computes(peer, files, work)


async def test_unsettled_calls_are_claimed_and_stop_waits_for_their_fate(phone, script, rng):
    files = make_files(rng, 1)
    page, peer = await serving(phone, script, files)
    work = encode_work(random_work(rng, load(files), 3, 1, SUMS))
    peer.call(1, [0], work, pieces=3)
    await peer.result()
    peer.connection.close()

    peer = await script.welcome()
    claim = await peer.hear(frames.Claim)
    assert claim[1:] == (ticket(3), bytes.fromhex(hash_of(files[0])), work, *compute(load(files), work))
    await page.tap("#stop")
    await peer.hear(messages.Goodbye)
    peer.say(messages.Fates(claims_deferred=[claim.id]))
    again = await peer.hear(frames.Claim)
    assert await page.inner_text("#credit") == "0"
    peer.say(messages.Fates(claims_credited=[again.id]))
    await shows(page, "#state", "Stopped")
    assert await page.inner_text("#credit") == "3"
    await eventually(lambda: peer.closed)


async def test_a_download_resumes_after_a_reload_and_a_damaged_one_is_fetched_again(phone, script, rng):
    (file,) = make_files(rng, 1)
    script.mishaps = [lambda rest: rest[:20_000], lambda rest: bytes(len(rest))]
    page, peer = await join(phone, script.url), await script.welcome()
    script.grant(peer, file)
    await shows(page, "#loaded", "20 kB of a slice")
    await page.reload()
    peer = await script.welcome()
    assert peer.hello.holdings.cached == []
    script.grant(peer, file)
    await peer.holds(file)
    assert script.fetches == [(hash_of(file), start) for start in (0, 20_000, 0)]


async def stored_hashes(page):
    stored = await page.evaluate(
        """async () => {
          const folder = await (await navigator.storage.getDirectory()).getDirectoryHandle("slices");
          return Array.fromAsync(folder.keys());
        }"""
    )
    return {name.partition(".")[0] for name in stored}


async def test_it_stays_within_its_budget_in_memory_and_on_disk(phone, script, rng):
    first, second, third, fourth = make_files(rng, 4)
    page, peer = await serving(phone, script, [first, second], budget_bytes=2 * len(first))
    script.grant(peer, second, third, fourth)
    await peer.holds(second, third)
    await assert_computes(peer, [second, third], random_work(rng, load([second, third]), 4, 8, BOTH))
    assert await stored_hashes(page) == {hash_of(second), hash_of(third)}
    assert hash_of(fourth) not in dict(script.fetches)


@pytest.mark.parametrize("goes_on", [False, True])
async def test_a_tab_keeps_its_slice_if_the_next_ones_download_breaks_off(phone, script, rng, goes_on):
    old, new = make_files(rng, 2)
    page, peer = await serving(phone, script, [old], budget_bytes=max(len(old), len(new)))
    script.mishaps = [lambda first_byte: first_byte, lambda body: body[:1000]]
    script.grant(peer, new)
    assert (await peer.hear(messages.Holdings, lambda each: each.loaded_bytes == 1000)).cached == [
        hash_of(old)
    ]
    assert await stored_hashes(page) == {hash_of(new)}

    script.grant(peer, old)
    await peer.hear(messages.Holdings, lambda each: not each.loading)
    await assert_computes(peer, [old], random_work(rng, load([old]), 2, 2))
    kept = new if goes_on else old
    if goes_on:
        script.grant(peer, new)
        await peer.holds(new)
    assert await stored_hashes(page) == {hash_of(kept)}
    await page.reload()
    assert (await script.welcome()).hello.holdings.cached == [hash_of(kept)]


async def test_a_tab_keeps_its_slice_if_the_next_one_comes_with_wrong_bytes(phone, script, rng):
    old, new = make_files(rng, 2)
    page, peer = await serving(phone, script, [old], budget_bytes=max(len(old), len(new)))
    script.grant(peer, new)
    script.files[hash_of(new)] = new[::-1]
    await peer.hear(messages.Holdings, lambda each: each.loading == hash_of(new))
    await shows(page, "body", "does not match its hash")
    script.grant(peer)
    assert (await peer.hear(messages.Holdings, lambda each: not each.loading)).cached == [hash_of(old)]
    script.grant(peer, old)
    await assert_computes(peer, [old], random_work(rng, load([old]), 2, 2))


async def test_a_full_tab_checks_a_resumed_slice_and_fetches_none_of_it_twice(phone, script, rng):
    old, new = make_files(rng, 2, 2048, 1024)
    _, peer = await serving(phone, script, [old], budget_bytes=max(len(old), len(new)))
    script.mishaps = [lambda first_byte: first_byte, lambda body: body[:9_000_001]]
    script.grant(peer, new)
    await peer.hear(messages.Holdings, lambda each: each.loaded_bytes >= 9_000_001)
    script.grant(peer)
    await peer.hear(messages.Holdings, lambda each: not each.loading)
    script.fetches.clear()
    script.grant(peer, new)
    await peer.holds(new)
    assert [start for _, start in script.fetches] == [0, 9_000_001]  # The first only asks for a byte.


async def test_a_tab_whose_storage_fills_up_still_changes_its_slice(phone, script, rng):
    old, new = make_files(rng, 2)
    _, peer = await serving(phone, script, [old], budget_bytes=max(len(old), len(new)))
    devtools = await phone.new_cdp_session(phone.pages[0])
    await devtools.send("Storage.overrideQuotaForOrigin", {"origin": script.url, "quotaSize": 1000})
    script.grant(peer, new)
    await peer.holds(new)
    await assert_computes(peer, [new], random_work(rng, load([new]), 2, 2))


async def test_with_its_storage_full_it_says_so_and_serves_from_memory(phone, script, rng):
    files = make_files(rng, 1)
    devtools = await phone.new_cdp_session(phone.pages[0])
    await devtools.send("Storage.overrideQuotaForOrigin", {"origin": script.url, "quotaSize": 1000})
    page, peer = await serving(phone, script, files)
    await shows(page, "#storage-notice", "can't store slices")
    await assert_computes(peer, files, random_work(rng, load(files), 2, 2))


async def test_a_second_tab_waits_its_turn_and_takes_over(phone, script, rng):
    files = make_files(rng, 1)
    first, peer = await serving(phone, script, files)
    second = await join(phone, script.url)
    await shows(second, "#detail", "Another tab")
    await first.close()
    successor = await script.welcome()
    assert (successor.hello.key, successor.hello.holdings.cached) == (peer.hello.key, [*script.files])


async def test_the_screen_stays_awake_until_stop(phone, script):
    await phone.add_init_script(
        """const request = navigator.wakeLock.request.bind(navigator.wakeLock);
        navigator.wakeLock.request = async (type) => (window.lock = await request(type));"""
    )
    page = await join(phone, script.url)
    await script.welcome()
    assert await page.evaluate("() => [lock.type, lock.released]") == ["screen", False]
    await page.tap("#stop")
    await shows(page, "#state", "Stopped")
    assert await page.evaluate(
        "() => new Promise((done) => lock.released ? done(true) : lock.onrelease = done)"
    )


async def test_a_large_slice_comes_in_ranges(phone, script, rng):
    files = make_files(rng, 1, 2048, 1024)
    _, peer = await serving(phone, script, files)
    assert [start for _, start in script.fetches] == [0, 16 << 20]
    await assert_computes(peer, files, random_work(rng, load(files), 2, 4))


async def test_it_shows_why_it_is_idle_or_refused_as_text(phone, script):
    page, peer = await join(phone, script.url), await script.welcome()
    script.grant(peer, idle_reason="a <b>small</b> budget")
    await shows(page, "#detail", "A <b>small</b> budget.")
    peer.say(messages.Refusal("reload the page"))
    await shows(page, "#detail", "Reload the page.")
    await shows(page, "#state", "Turned away")


async def test_a_wrong_known_answer_keeps_it_from_volunteering(phone, script, monkeypatch):
    known = pages._known_call()
    monkeypatch.setattr(pages, "_known_call", lambda: known | {"sums": known["sums"][:-1] + b"?"})
    await shows(await join(phone, script.url), "#failure", "failed the known-answer test")


async def test_a_wrong_answer_to_the_last_known_call_does_too(phone, script, monkeypatch):
    known = pages._known_call()
    *others, last = known["others"]
    others.append(last | {"sums": last["sums"][:-1] + b"?"})
    monkeypatch.setattr(pages, "_known_call", lambda: known | {"others": others})
    await shows(await join(phone, script.url), "#failure", "failed the known-answer test")


async def test_an_identity_moves_between_the_page_and_the_command(phone, script, tmp_path):
    def identity(*words, folder):
        return subprocess.check_output([*SHOAL, "identity", *words, "--dir", tmp_path / folder], text=True)

    page = await phone.new_page()
    await page.goto(f"{script.url}/join")
    async with page.expect_download() as download:
        await page.tap("#export")
    exported = await (await download.value).path()
    await shows(page, "#device", identity("import", exported, folder="a").strip())
    assert exported.read_text() == identity("export", folder="a").strip()

    other = tmp_path / "other.json"
    other.write_text("{}")
    await page.set_input_files("#identity-file", other)
    await shows(page, "#identity-notice", "other.json is not a device's identity")
    load_identity(tmp_path / "b")
    other.write_text(identity("export", folder="b"))
    page.on("dialog", lambda question: question.accept())
    await page.set_input_files("#identity-file", other)
    await shows(page, "#device", identity("show", folder="b").strip())
    await page.tap("#start")
    assert (await script.welcome()).hello.key == load_identity(tmp_path / "b").credentials().public_key


async def test_without_https_it_says_what_is_missing(script, tmp_path):
    async with open_phone(
        tmp_path, "--host-resolver-rules=MAP shoal.test 127.0.0.1", "--no-proxy-server"
    ) as phone:
        page = await phone.new_page()
        await page.goto(script.url.replace("127.0.0.1", "shoal.test") + "/join")
        await shows(page, "#failure", "needs https://")
        assert not await page.is_visible("#start")


async def test_a_slice_that_its_origin_refuses_comes_from_a_front(phone, script, rng):
    script.fronts, script.is_away = [script.url], lambda path: path.startswith("/files/")
    await serving(phone, script, make_files(rng, 1))


async def test_a_damaged_download_from_a_front_is_tried_there_again_from_the_start(phone, script, rng):
    """The first may have gone on from bytes that the origin had spoilt, as it would each time."""
    asked, script.fronts, script.mishaps = [], [script.url], [lambda rest: rest[::-1]]
    script.is_away = lambda path: asked.append(path.split("/")[1]) or path.startswith("/files/")
    await serving(phone, script, make_files(rng, 1))
    assert asked.count("files") == 1


async def test_a_slice_that_cannot_be_had_holds_up_no_other(phone, script, rng):
    bad, good = make_files(rng, 2)
    script.is_away = lambda path: hash_of(bad) in path
    await join(phone, script.url)
    peer = await script.welcome()
    script.grant(peer, bad, good)
    await peer.holds(good)


async def test_an_address_that_the_browser_refuses_to_dial_is_reached_through_a_front(phone, script):
    """As it refuses ws:// in an https:// page."""
    asked, script.fronts = [], [script.url]
    script.device_url, script.is_away = "ftp://inner.test:1/", asked.append
    await join(phone, script.url)
    await eventually(lambda: "/relay/inner.test:1" in asked)


async def test_it_leaves_the_relay_once_it_can_dial_directly(phone, script):
    async def refuse_first_dial(route):
        network = f"""let dials = 0;
        class WebSocket extends self.WebSocket {{
          constructor() {{ super(dials++ ? "{script.device_url}" : "ftp://refused"); }}
        }}"""
        page = await route.fetch()
        await route.fulfill(response=page, body=f"{await page.text()}\n{network}")

    script.fronts = [script.url]
    await phone.route("**/line.js*", refuse_first_dial)
    await join(phone, script.url)
    relayed = await script.welcome()
    await eventually(lambda: relayed.closed)
    trial = await script.next_peer()
    await script.welcome()
    await eventually(lambda: trial.closed)


async def test_both_pages_work_under_a_proxys_path(phone, script):
    async def proxy(request):
        async with session.get(f"{script.url}/{request.match_info['rest']}") as answer:
            return web.Response(
                status=answer.status, body=await answer.read(), content_type=answer.content_type
            )

    paths, app = [], web.Application()
    app.router.add_get("/shoal/{rest:.*}", proxy)
    phone.on("request", lambda request: paths.append(urlsplit(request.url).path))
    async with aiohttp.ClientSession() as session, Server(app) as server:
        url = f"http://127.0.0.1:{server.port}/shoal"
        await (await phone.new_page()).goto(f"{url}/")
        assert all(path.startswith("/shoal/") for path in paths)
        await eventually(lambda: "/shoal/v1/status" in paths)
        await join(phone, url)
        await script.welcome()
    assert [path for path in paths if not path.startswith("/shoal/")] == []
