"""What the join page does for its volunteer, against a scripted dispatcher."""

import asyncio
import json
import re
import time

import pytest
from playwright.async_api import expect

from shoal.front import pages
from shoal.model.experts.expert import compute
from shoal.model.experts.work import SUMS, encode_work
from shoal.version import __version__
from shoal.wire import frames, messages
from shoal.worker.identity import FILE_NAME, load_identity
from tests.browser.phone import join, shows
from tests.browser.scripted import HEARTBEAT_S, load, make_files, serving, ticket
from tests.clusters import TIMEOUT_S, eventually
from tests.model.expert_cases import random_work


async def open_page(phone, script):
    page = await phone.new_page()
    await page.goto(f"{script.url}/join")
    await expect(page.locator("#start")).to_be_enabled()
    return page


async def test_stored_slices_can_be_removed_and_the_identity_stays(phone, script, rng):
    page, peer = await serving(phone, script, make_files(rng, 2))
    other = await open_page(phone, script)
    await other.tap("#remove")
    await shows(other, "#remove-notice", "Another tab")
    await page.tap("#stop")
    await page.tap("#remove")
    await shows(page, "#stored", "None")
    await page.tap("#start")
    hello = (await script.welcome()).hello
    assert (hello.key, hello.holdings.cached) == (peer.hello.key, [])


async def test_a_tab_that_has_stopped_dials_no_more_while_its_storage_is_slow(phone, script, rng):
    hold_the_database = """() => new Promise((held) => {
      indexedDB.open("shoal").onsuccess = ({ target }) => {
        const store = target.result.transaction("receipts", "readwrite").objectStore("receipts");
        const hold = () => window.letGo || (store.get(0).onsuccess = hold);
        held(void hold());
      };
    })"""
    page, peer = await serving(phone, script, make_files(rng, 1))
    await page.evaluate(hold_the_database)
    await page.tap("#stop")
    await eventually(lambda: peer.closed)
    with pytest.raises(TimeoutError):
        await asyncio.wait_for(script.next_peer(), 2)
    await page.evaluate("window.letGo = true")
    await expect(page.locator("#start")).to_be_visible()


async def test_a_tab_that_takes_over_shows_what_the_first_had_earned(phone, script, rng):
    first, _ = await serving(phone, script, make_files(rng, 1))
    second = await join(phone, script.url)
    await shows(second, "#detail", "Another tab")
    script.total = 1234
    await first.close()
    await script.welcome()
    await shows(second, "#total", "1,234")


async def test_every_tab_exports_the_identity_that_it_shows(phone, script, tmp_path):
    imported, file = load_identity(tmp_path), tmp_path / "powershell.json"
    file.write_text((tmp_path / FILE_NAME).read_text(), "utf-16")
    first, second = await open_page(phone, script), await open_page(phone, script)
    second.on("dialog", lambda question: question.accept())
    await first.tap("#start")
    await script.welcome()
    await second.set_input_files("#identity-file", file)
    await shows(second, "#identity-notice", "Another tab")
    await first.tap("#stop")
    await shows(first, "#state", "Stopped")
    await second.set_input_files("#identity-file", file)
    await shows(first, "#device", imported.id)
    async with first.expect_download() as download:
        await first.tap("#export")
    assert json.loads((await (await download.value).path()).read_text()) == {"key": imported.key}


async def test_an_empty_field_keeps_a_label_unless_it_was_emptied(phone, script):
    page = await join(phone, script.url, name="pocket")
    hello = (await script.welcome()).hello
    assert (hello.name, hello.owner) == ("pocket", None)
    for _ in range(2):  # A dispatcher stores it only with work, so it is said again.
        await page.tap("#stop")
        await page.fill("[name=name]", "")
        await page.tap("#start")
        assert (await script.welcome()).hello.name == ""


async def test_a_killed_tab_resumes_with_less_and_a_reloaded_one_with_the_same(phone, script):
    page = await join(phone, script.url)
    await script.welcome()
    await page.reload()
    assert (await script.welcome()).hello.budget_bytes == 750_000_000
    # A killed page says no goodbye.
    await page.evaluate("() => { Storage.prototype.setItem = () => {}; }")
    await page.reload()
    assert (await script.welcome()).hello.budget_bytes == 250_000_000
    await shows(page, "#memory-notice", "250 MB")


async def test_it_says_when_the_identity_may_be_erased(phone, script):
    await phone.add_init_script("navigator.storage.persist = async () => false")
    await shows(await join(phone, script.url), "#persistence-notice", "Export it")


async def test_a_download_slows_while_it_delays_the_calls(phone, script, rng):
    (held,), (wanted,) = make_files(rng, 1), make_files(rng, 1, 2048, 1024)
    page, peer = await serving(phone, script, [held])
    (network,) = [thread for thread in page.workers if thread.url.endswith("network-thread.js")]
    await network.evaluate(
        """async () => {
          const { Line } = await import("./line.js");
          const { delayMs } = Line.prototype;
          Line.prototype.delayMs = function () {
            const sentAt = performance.now();
            return delayMs.call(this).finally(() => (self.wasQuick ||= performance.now() - sentAt < 25));
          };
        }"""
    )
    while not await network.evaluate("self.wasQuick"):  # Only then are 100 ms a delay.
        await page.wait_for_timeout(100)
    script.bytes_per_s, peer.renewal_delay_s = 8e6, 0.1
    script.grant(peer, held, wanted)
    await peer.holds(held, wanted)
    assert len(script.fetches) > 3  # Unpaced, it is one range for the first slice and two for this one.


async def test_a_tab_without_room_for_receipts_declines_and_forgets_none(phone, script, rng):
    files = make_files(rng, 1, 4096, 16)
    page, peer = await serving(phone, script, files)
    work = encode_work(random_work(rng, load(files), 250, 1, SUMS))
    room = (64 << 20) // (len(work) + sum(map(len, compute(load(files), work))) + 1000)
    for call in range(room):
        peer.call(call, [0], work)
        await peer.result()
    peer.call(room, [0], work)
    assert await peer.hear(messages.Decline) == messages.Decline(room)
    peer.say(messages.Fates(used=list(range(room))))
    await shows(page, "#credit", str(room))


async def test_a_slice_that_is_damaged_in_memory_is_fetched_again_after_a_refusal(phone, script, rng):
    files = make_files(rng, 2)
    page, peer = await serving(phone, script, files)
    (computer,) = [thread for thread in page.workers if thread.url.endswith("compute-thread.js")]
    await computer.evaluate(
        """async () => {
          const { Kernels } = await import("./kernels.js");
          const { compute } = Kernels.prototype;
          Kernels.prototype.compute = function (slices, ...rest) {
            this.bytes(slices[0].address + slices[0].size - 1, 1)[0] ^= 1;
            return compute.call(this, slices, ...rest);
          };
        }"""
    )
    peer.call(1, [0], encode_work(random_work(rng, load(files[:1]), 1, 1)))
    await peer.result()
    peer.say(messages.Fates(wrong=[1]))
    await eventually(lambda: len(script.fetches) == 3)
    await peer.holds(*files)
    assert script.fetches[-1] == script.fetches[0]


@pytest.mark.parametrize("way", ["stop", "reload"])
async def test_credit_that_an_outage_left_unsettled_is_claimed_in_the_next_spell(phone, script, rng, way):
    files = make_files(rng, 1)
    page, peer = await serving(phone, script, files)
    work = encode_work(random_work(rng, load(files), 1, 3))
    peer.call(1, [0], work, pieces=3)
    await peer.result()
    if way == "stop":
        peer.renewal_delay_s = 1000  # It has frozen.
        await page.tap("#stop")
        await shows(page, "#unsettled-notice", "not yet confirmed 3 of")
        await page.reload()
        await expect(page.locator("#unsettled-notice")).to_be_visible()
        script.forget_peers()
        await page.tap("#start")
    else:
        await let_no_receipt_get_overdue(page)
        peer.connection.close()
        await shows(page, "#state", "Connecting")
        await script.next_peer()  # It has dialled again, in vain.
        await saves_a_receipt(page)
        await page.reload()
    peer = await script.welcome()
    claim = await peer.hear(frames.Claim)
    assert (claim.ticket, claim.work) == (ticket(3), work)
    peer.say(messages.Fates(claims_credited=[claim.id]))
    await shows(page, "#credit", "3")
    await page.tap("#stop")
    await shows(page, "#state", "Stopped")
    await expect(page.locator("#unsettled-notice")).to_be_hidden()


async def test_an_imported_identity_keeps_its_own_owner_in_every_tab(phone, script, tmp_path):
    imported = load_identity(tmp_path)
    first = await join(phone, script.url, name="mine", owner=" ada ")
    assert (await script.welcome()).hello.owner == "ada"
    await first.tap("#stop")
    await shows(first, "#state", "Stopped")
    second = await open_page(phone, script)
    second.on("dialog", lambda question: question.accept())
    await second.set_input_files("#identity-file", tmp_path / FILE_NAME)
    for page in first, second, await open_page(phone, script):
        await shows(page, "#device", imported.id)
        await page.tap("#start")
        hello = (await script.welcome()).hello
        assert (hello.key, hello.name, hello.owner) == (imported.credentials().public_key, None, None)
        await page.tap("#stop")
        await shows(page, "#state", "Stopped")


@pytest.mark.parametrize("from_file", ["release.json", "network-thread.js", "kernels.wasm", "directory"])
async def test_a_start_during_an_outage_says_so_and_goes_on_after_it(phone, script, from_file):
    page, asked = await open_page(phone, script), []
    script.is_away = lambda path: asked.append(path) or any(each.endswith(from_file) for each in asked)
    await page.tap("#start")
    await shows(page, "#detail", re.compile(r"^The coordinator does not answer\.( Trying again…)?$"))
    script.is_away = lambda path: False
    assert (await script.welcome()).hello.release == __version__
    await expect(page.locator("#failure")).to_be_hidden()


async def test_a_tab_that_is_too_old_reloads_once_its_coordinator_is_newer(phone, script, monkeypatch):
    page, peer = await join(phone, script.url, name="pocket"), await script.welcome()
    too_old, loads = messages.Refusal("too old", 0.0, upgrade_to="9.0"), []
    page.on("load", loads.append)
    peer.say(too_old)
    peer = await script.welcome()  # Its own coordinator has no newer page, so it tries the others.
    assert not loads
    monkeypatch.setattr(pages, "__version__", "9.0")
    await eventually(lambda: loads)
    hello = (await script.welcome()).hello
    assert (hello.release, hello.name, hello.key, len(loads)) == ("9.0", "pocket", peer.hello.key, 1)


async def test_the_total_follows_what_the_identity_has_earned_elsewhere(phone, script, rng):
    script.total = 10
    page, peer = await serving(phone, script, make_files(rng, 1))
    await shows(page, "#total", "10")
    script.total = 5000
    peer.say(messages.Refusal("this identity has connected again from elsewhere", 1.0))
    await script.welcome()
    await shows(page, "#total", "5,000")


async def erase_site_data(phone, page, script):
    devtools = await phone.new_cdp_session(page)
    await devtools.send("Storage.clearDataForOrigin", {"origin": script.url, "storageTypes": "all"})
    await page.wait_for_function("() => !localStorage.getItem('shoal.identity')")


@pytest.mark.parametrize("another_tab", [False, True])
async def test_a_tab_whose_data_was_erased_lends_under_the_identity_that_it_shows(phone, script, another_tab):
    page = await join(phone, script.url)
    key, device = (await script.welcome()).hello.key, await page.inner_text("#device")
    await page.tap("#stop")
    await shows(page, "#state", "Stopped")
    await erase_site_data(phone, page, script)
    if another_tab:
        await open_page(phone, script)
        await shows(page, "#identity-notice", "Export it")
    await page.tap("#start")
    assert ((await script.welcome()).hello.key, await page.inner_text("#device")) == (key, device)
    if not another_tab:
        await shows(await open_page(phone, script), "#device", device)


async def test_an_erased_identity_can_be_imported_in_the_tab_that_still_shows_it(phone, script):
    page = await join(phone, script.url)
    await script.welcome()
    await page.tap("#stop")
    await shows(page, "#state", "Stopped")
    await erase_site_data(phone, page, script)
    other = await open_page(phone, script)
    await shows(page, "#identity-notice", "Export it")
    async with page.expect_download() as download:
        await page.tap("#export")
    page.on("dialog", lambda question: question.accept())
    await page.set_input_files("#identity-file", await (await download.value).path())
    await shows(other, "#device", await page.text_content("#device"))


async def unchecked_call(phone, script, rng):
    """The tab has claimed it, and the dispatcher says nothing yet."""
    files = make_files(rng, 1)
    page, peer = await serving(phone, script, files)
    peer.call(1, [0], encode_work(random_work(rng, load(files), 1, 3)), pieces=3)
    await peer.result()
    peer.say(messages.Fates(unchecked=[1]))
    await peer.hear(frames.Claim)
    await saves_a_receipt(page)
    return page


async def let_no_receipt_get_overdue(page):
    (network,) = [thread for thread in page.workers if thread.url.endswith("network-thread.js")]
    await network.evaluate("() => { const now = Date.now(); Date.now = () => now; }")


async def saves_a_receipt(page):
    store = "(await import('/web/join/receipt-store.js'))"
    saved = f"async (id) => (await {store}.loadUnsettled(id))?.receipts.length"
    async with asyncio.timeout(TIMEOUT_S):
        while not await page.evaluate(saved, await page.inner_text("#device")):
            await page.wait_for_timeout(50)


async def test_work_for_a_hung_dispatcher_is_saved_before_the_next_heartbeat_is_due(phone, script, rng):
    files = make_files(rng, 1)
    page, peer = await join(phone, script.url), await script.welcome(heartbeat_s=1000.0)
    script.grant(peer, *files)
    await peer.holds(*files)
    await eventually(lambda: peer.heartbeats)
    await let_no_receipt_get_overdue(page)
    peer.renewal_delay_s = 1000
    peer.call(1, [0], encode_work(random_work(rng, load(files), 1, 3)), pieces=3)
    await peer.result()
    await saves_a_receipt(page)
    await page.reload()
    peer = await script.welcome()
    assert (await peer.hear(frames.Claim)).ticket == ticket(3)


async def test_a_claim_that_waits_outlasts_a_reload_and_is_not_counted_twice(phone, script, rng):
    page = await unchecked_call(phone, script, rng)
    script.total = 103
    await page.reload()
    peer = await script.welcome()
    claim = await peer.hear(frames.Claim)
    await shows(page, "#total", "103")
    peer.say(messages.Fates(claims_credited=[claim.id]))
    await shows(page, "#credit", "3")
    assert await page.inner_text("#total") == "103"


async def test_a_receipt_waits_for_its_cluster_while_the_tab_lends_to_another(phone, script, rng):
    page = await unchecked_call(phone, script, rng)
    await page.reload()
    other = await script.welcome("another")
    await eventually(lambda: other.heartbeats)
    await page.tap("#stop")
    await shows(page, "#state", "Stopped")
    assert "not yet confirmed" not in await page.inner_text("body")
    script.forget_peers()
    await page.tap("#start")
    peer = await script.welcome()
    claim = await peer.hear(frames.Claim)
    peer.say(messages.Fates(claims_credited=[claim.id]))
    await shows(page, "#credit", "3")


async def test_another_clusters_work_takes_no_room_from_a_tabs_receipts(phone, script, rng):
    page, _ = await serving(phone, script, make_files(rng, 1))
    counts = await page.evaluate(
        """async () => {
          const receipts = new (await import("/web/join/receipts.js")).Receipts();
          const [ticket, work, counts] = [new Uint8Array(44), new Uint8Array(1 << 20), []];
          for (const cluster of ["first", "second", "first"]) {
            const awaiting = { cluster, calls: new Map(), claims: new Map() };
            receipts.follow(cluster);
            counts.push(receipts.count);
            for (let id = 0; id < 70; id++) {
              receipts.keep(awaiting, id, { ticket, work, sums: [], proofs: [] });
            }
            receipts.orphan(awaiting);
            counts.push(receipts.count);
          }
          return counts;
        }"""
    )
    assert counts == [0, 63, 0, 63, 63, 63]


async def test_a_tab_takes_no_error_page_for_the_beginning_of_a_slice(phone, script, rng):
    page, _ = await serving(phone, script, make_files(rng, 1))
    passes = """async ([length, status, headers]) => {
      const { askFor } = await import("/web/join/transfer.js");
      globalThis.fetch = async () => new Response(new Uint8Array(length), { status, headers });
      return askFor("/slice", 5000, new AbortController().signal).then(() => true, () => false);
    }"""
    for size_bytes in 11, 5000:
        for answer in (
            [size_bytes, 200, {}],
            [size_bytes, 206, {}],
            [size_bytes, 200, {"Content-Length": str(size_bytes)}],
            [1, 206, {"Content-Range": f"bytes 0-0/{size_bytes}"}],
        ):
            assert await page.evaluate(passes, answer) == (size_bytes == 5000), answer
    assert await page.evaluate(passes, [1, 206, {}]), "a slice store need not expose its Content-Range"


async def test_a_tab_saves_receipts_strictly_and_tries_a_failed_save_again(phone, script, rng):
    files = make_files(rng, 1)
    page, peer = await serving(phone, script, files)
    (network,) = [thread for thread in page.workers if thread.url.endswith("network-thread.js")]
    await network.evaluate(
        """() => {
          const { put } = IDBObjectStore.prototype;
          self.durabilities = [];
          IDBObjectStore.prototype.put = function (...given) {
            if (self.durabilities.push(this.transaction.durability) === 1) throw new Error("full");
            return put.apply(this, given);
          };
        }"""
    )
    peer.call(1, [0], encode_work(random_work(rng, load(files), 1, 3)), pieces=3)
    await peer.result()
    peer.say(messages.Fates(unchecked=[1]))
    await saves_a_receipt(page)
    assert await network.evaluate("self.durabilities") == ["strict", "strict"]


@pytest.mark.parametrize("cause", ["hang", "ban"])
async def test_a_call_that_the_ledger_has_is_not_counted_twice_after_a_lost_line(phone, script, rng, cause):
    script.total, files = 100, make_files(rng, 1)
    page, peer = await serving(phone, script, files)
    await shows(page, "#total", "100")
    peer.call(1, [0], encode_work(random_work(rng, load(files), 1, 3)), pieces=3)
    await peer.result()
    script.total = 103
    if cause == "hang":
        peer.renewal_delay_s = TIMEOUT_S
    else:
        peer.say(messages.Refusal("this device is banned", 1.0))
    peer = await script.welcome()
    claim = await peer.hear(frames.Claim)
    await shows(page, "#total", "103")
    peer.say(messages.Fates(claims_credited=[claim.id]))
    await shows(page, "#credit", "3")
    assert await page.inner_text("#total") == "103"


async def test_a_tab_keeps_a_line_that_answers_and_hangs_up_after_four_heartbeats_without(phone, script):
    await join(phone, script.url)
    peer = await script.welcome()
    await eventually(lambda: peer.heartbeats > 5 or peer.closed)
    assert not peer.closed
    peer.renewal_delay_s, answered = 1000, peer.heartbeats
    await eventually(lambda: peer.closed)
    assert peer.heartbeats - answered == 4


async def test_large_claims_go_one_at_a_time_and_a_slow_uplink_is_not_hung_up_on(phone, script, rng):
    files = make_files(rng, 1, 256, 2048)
    _, peer = await serving(phone, script, files)
    work = encode_work(random_work(rng, load(files), rows=60, picks=4))
    for call in range(8):
        peer.call(call, [0], work)
        await peer.result()
    peer.say(messages.Fates(unchecked=list(range(8))))
    on_frame, claims = peer.on_frame, []

    def crawl(frame):
        if frame[0] == frames.PART:  # No renewal comes after the last part's answer.
            peer.renewal_delay_s = 1000
            peer.say(peer.renewal)
        elif frame[0] == frames.CLAIM:
            claims.append(peer.heartbeats)
        on_frame(frame)

    peer.on_frame = crawl
    await eventually(lambda: peer.closed or (claims and peer.heartbeats > claims[0] + 6))
    assert (len(claims), peer.closed) == (1, False)


async def test_a_large_claim_goes_in_parts_which_calls_pass(phone, script, rng):
    files = make_files(rng, 1, 256, 2048)
    _, peer = await serving(phone, script, files)
    peer.say(messages.Welcome(HEARTBEAT_S, 30.0, takes_parts=True))
    work = encode_work(random_work(rng, load(files), rows=8, picks=4))
    peer.call(0, [0], work)
    result = await peer.result()
    on_frame, parts, kinds = peer.on_frame, [], []

    def gather(frame):
        if frame[0] != frames.CONTROL:
            kinds.append(frame[0])
        if frame[0] == frames.PART:
            parts.append(frame[1:])
            peer.call(len(parts), [0], work)
        elif frame[0] == frames.RESULT:
            peer.say(messages.More())
        else:
            on_frame(frame + b"".join(parts) if frame[0] == frames.CLAIM else frame)

    peer.on_frame = gather
    peer.say(messages.Fates(unchecked=[0]))
    claim = await peer.hear(frames.Claim)
    assert len(parts) > 1 and (claim.work, claim.sums, claim.proofs) == (work, *result[1:])
    assert kinds == [frames.PART, frames.RESULT] * len(parts) + [frames.CLAIM]


async def test_a_silent_origin_is_waited_for_once_and_not_for_each_slice(phone, script, rng):
    script.fronts, asked = [script.url], []
    await phone.route("**/files/*", lambda route: asked.append(route))
    await serving(phone, script, make_files(rng, 4))
    assert len(asked) == 1


async def test_the_warning_of_unconfirmed_credit_outlasts_a_start_during_an_outage(phone, script, rng):
    files = make_files(rng, 1)
    page, peer = await serving(phone, script, files)
    peer.call(0, [0], encode_work(random_work(rng, load(files), rows=1, picks=1)))
    await peer.result()
    await page.tap("#stop")
    await shows(page, "#unsettled-notice", re.compile("not yet confirmed 1 "))
    script.is_away = lambda path: True
    await page.tap("#start")
    await shows(page, "#state", "Connecting")
    await page.tap("#stop")
    await shows(page, "#state", "Stopped")
    assert "not yet confirmed 1 " in await page.text_content("#unsettled-notice")


async def test_it_shows_its_public_labels_which_the_operator_may_have_blanked(phone, script):
    script.total, script.labels = 5, {"name": "", "owner": "<i>ada"}
    page = await join(phone, script.url, name="rude")
    await shows(page, "#labels", re.compile("no name and the owner “<i>ada”.*blanked"))


async def test_a_tab_changes_only_the_choices_that_were_changed_in_it(phone, script):
    first, second = await open_page(phone, script), await open_page(phone, script)
    await first.get_by_text("5 GB", exact=True).tap()
    await first.get_by_text("250 MB", exact=True).tap()
    await first.fill("[name=owner]", "ada")
    await first.tap("#start")
    await script.welcome()
    await first.close()
    await second.fill("[name=name]", "attic")
    await second.tap("#start")
    hello = (await script.welcome()).hello
    assert (hello.name, hello.owner, hello.budget_bytes) == ("attic", "ada", 250_000_000)
    await shows(second, "#traffic", "of 5 GB")


async def test_a_choice_outlasts_a_reload_before_any_start(phone, script):
    page = await open_page(phone, script)
    await page.get_by_text("5 GB", exact=True).tap()
    await page.reload()
    await page.tap("#start")
    await shows(page, "#traffic", "of 5 GB")


async def test_the_second_tap_of_two_on_start_does_not_stop(phone, script):
    page = await open_page(phone, script)
    assert not await page.evaluate("""() => {
      const [start, stop] = ["start", "stop"].map((id) => document.getElementById(id));
      start.click();
      stop.dispatchEvent(new MouseEvent("click", { detail: 2 }));
      return stop.disabled;
    }""")
    await script.welcome()


async def test_a_long_name_does_not_widen_the_page(phone, script):
    script.total, script.labels = 5, {"name": "W" * 64, "owner": ""}
    page = await join(phone, script.url)
    await shows(page, "#labels", "WWW")
    assert await page.evaluate("() => document.documentElement.scrollWidth") <= 390


async def test_going_back_to_the_page_shows_the_choices_that_it_would_use(phone, script):
    first, second = await open_page(phone, script), await open_page(phone, script)
    await first.get_by_text("5 GB", exact=True).tap()
    await first.goto(f"{script.url}/web/logo.svg")
    await second.get_by_text("No cap", exact=True).tap()
    await first.go_back()
    await first.wait_for_selector("#start:enabled")
    assert await first.input_value("[name=cap]:checked") == "Infinity"


async def test_after_a_reload_the_total_soon_has_what_the_last_page_left_unsettled(phone, script):
    script.total, page = 100, await join(phone, script.url)
    await script.welcome()
    await page.clock.set_fixed_time(time.time())  # So its next regular question never falls due.
    await page.reload()
    await shows(page, "#total", "100")
    async with page.expect_response("**/v1/credits/*"):  # It asks when it has connected.
        await script.welcome()
    script.total = 140
    await shows(page, "#total", "140")


async def test_a_tab_leaves_an_origin_that_crawls(phone, script, rng):
    async def hurry(route):
        module = await route.fetch()
        body = (await module.text()).replace("FIRST_PERIOD_MS = 30_000", "FIRST_PERIOD_MS = 200")
        await route.fulfill(response=module, body=body)

    async def crawl(route):
        name, start = (
            route.request.url.rpartition("/")[2],
            int(re.search(r"\d+", route.request.headers["range"])[0]),
        )
        crawled.add(name)
        await asyncio.sleep(0.05)
        await route.fulfill(status=206, body=script.files[name][start : start + 1])

    script.fronts, crawled = [script.url], set()
    await phone.route("**/transfer.js*", hurry)
    await phone.route("**/files/*", crawl)
    await serving(phone, script, make_files(rng, 3))
    assert len(crawled) == 1
