"""When a tab rests or is not needed, and what its figures and notes say as things change."""

import pytest
from playwright.async_api import expect

from shoal.model.experts.work import encode_work
from shoal.wire import frames, messages
from shoal.worker.identity import FILE_NAME, load_identity
from tests.browser.phone import join, open_phone, shows
from tests.browser.scripted import hash_of, load, make_files, serving
from tests.browser.test_join_page import open_page
from tests.clusters import eventually
from tests.model.expert_cases import random_work

BATTERY = "window.battery = {charging: false, level: 0.5}; navigator.getBattery = async () => battery"
STORED_TRAFFIC = "Object.values(JSON.parse(localStorage['shoal.traffic']))[0]"


async def answer_a_call(peer, files, rng):
    peer.call(1, [0], encode_work(random_work(rng, load(files), 1, 3)), pieces=3)
    await peer.result()


async def test_on_a_low_battery_it_frees_its_memory_claims_its_credit_and_comes_back(phone, script, rng):
    await phone.add_init_script(BATTERY)
    page, peer = await serving(phone, script, files := make_files(rng, 1))
    await answer_a_call(peer, files, rng)
    await page.evaluate("battery.level = 0.2")
    assert (await peer.hear(messages.Goodbye)).rests
    peer = await script.welcome()
    await peer.hear(messages.Goodbye)
    peer.say(messages.Fates(claims_credited=[(await peer.hear(frames.Claim)).id]))
    await shows(page, "#credit", "3")
    await shows(page, "#detail", "battery is low")
    await eventually(lambda: peer.closed and not page.workers)
    await page.evaluate("battery.charging = true")
    assert (await script.welcome()).hello.holdings.cached == [hash_of(files[0])]
    assert [await page.inner_text(each) for each in ("#credit", "#total")] == ["3", "3"]


async def test_a_resting_tab_risks_one_claim_a_spell_and_each_of_other_slices(phone, script, rng):
    await phone.add_init_script(BATTERY)
    page, peer = await serving(phone, script, files := make_files(rng, 2))
    for call, lease in enumerate([0, 0, 1]):
        peer.call(call, [lease], encode_work(random_work(rng, load([files[lease]]), 1, 3)), pieces=10**call)
        await peer.result()
    await page.evaluate("battery.level = 0.2")
    await peer.hear(messages.Goodbye)

    peer = await script.welcome()
    deferred = await peer.hear(frames.Claim)
    peer.say(messages.Fates(claims_deferred=[deferred.id]))
    heard = peer.heartbeats
    await eventually(lambda: peer.heartbeats > heard + 10 or peer.closed)
    assert peer.claims == 1

    peer = await script.welcome()
    for credit in "100", "101", "111":
        peer.say(messages.Fates(claims_credited=[(await peer.hear(frames.Claim)).id]))
        await shows(page, "#credit", credit)


async def test_on_mobile_data_it_rests_unless_it_is_told_not_to(tmp_path, script):
    async with open_phone(tmp_path, "--enable-blink-features=NetInfoDownlinkMax") as phone:  # As on Android.
        page, peer = await join(phone, script.url), await script.welcome()
        devtools = await phone.new_cdp_session(page)
        link = {"offline": False, "latency": 1, "downloadThroughput": -1, "uploadThroughput": -1}
        await devtools.send("Network.emulateNetworkConditions", link | {"connectionType": "cellular4g"})
        await peer.hear(messages.Goodbye)
        await shows(page, "#detail", "mobile data")
        await page.tap("#stop")
        await page.check("[name=mobile]")
        await page.tap("#start")
        await script.welcome()
        await shows(page, "#state", "Idle")


@pytest.mark.parametrize("spent_on", ["a download", "results"])
async def test_the_cap_counts_both_ways_and_outlasts_a_reload_until_next_month(phone, script, rng, spent_on):
    await phone.add_init_script(
        "document.onreadystatechange = () => (document.querySelector('[name=cap][checked]').value = 3e6)"
    )
    if spent_on == "results":
        page, peer = await serving(phone, script, files := make_files(rng, 1, 64, 1024))
        for call in range(8):
            peer.call(call, [0], encode_work(random_work(rng, load(files), 20, 4)))
        await peer.hear(messages.Goodbye)
        peer.renewal = messages.Renewal(messages.Fates(used=list(range(8))))
    else:
        page, peer = await join(phone, script.url), await script.welcome()
        script.grant(peer, *make_files(rng, 1, 1024, 1024))
    await shows(page, "#detail", "data is used up")
    assert 3e6 <= await page.evaluate(STORED_TRAFFIC) < (5e6 if spent_on == "results" else 3.3e6)
    await page.reload()
    await shows(page, "#detail", "data is used up")
    assert "stop it and choose a higher cap" in await page.inner_text("#detail")
    script.forget_peers()
    await page.evaluate("() => { Date.prototype.getFullYear = () => 3000; }")
    await script.welcome()


async def test_a_tab_that_is_not_needed_is_told_so(phone, script, rng):
    page, peer = await serving(phone, script, make_files(rng, 1))
    peer.renewal = messages.Renewal(unneeded=True)
    await shows(page, "#state", "Not needed now")
    peer.renewal = messages.Renewal()
    await shows(page, "#state", "Serving")


async def test_the_total_neither_falls_nor_lags_when_the_ledger_is_asked_amid_work(phone, script):
    shown = await (await open_page(phone, script)).evaluate(
        """async () => {
          const total = new (await import("/web/join/total.js")).Total();
          const steps = [["noteLedger", 10], ["noteStart", 0], ["noteSpell", 0, 0], ["noteSpell", 0, 500],
            ["noteLedger", 10], ["noteSpell", 500, 7], ["noteLedger", 517], ["noteStart", 0],
            ["noteSpell", 0, 7], ["noteSpell", 9, 0]];
          return steps.map(([step, ...given], at) => total[step](...given, at) ?? total.pieces);
        }"""
    )
    assert shown == [10, 10, 10, 10, 10, 510, 517, 517, 517, 519]


async def test_work_that_the_ledger_tells_of_before_the_network_thread_does_counts_once(phone, script):
    shown = await (await open_page(phone, script)).evaluate(
        """async () => {
          const total = new (await import("/web/join/total.js")).Total();
          const steps = [["noteLedger", 100, 1], ["noteStart", 0], ["noteSpell", 0, 0, 2],
            ["noteLedger", 103, 4], ["noteSpell", 0, 0, 3], ["noteSpell", 0, 3, 5], ["noteSpell", 3, 0, 6],
            ["noteLedger", 203, 7], ["noteSpell", 3, 0, 8], ["noteSpell", 5, 0, 9]];
          return steps.map(([step, ...given]) => total[step](...given) ?? total.pieces);
        }"""
    )
    assert shown == [100, 100, 100, 103, 103, 103, 103, 203, 203, 205]


async def test_no_note_outlasts_the_slices_or_the_identity_that_it_tells_of(phone, script, rng, tmp_path):
    page, peer = await serving(phone, script, files := make_files(rng, 1))
    await answer_a_call(peer, files, rng)
    peer.say(messages.Fates(wrong=[1]))
    await shows(page, "#refused-notice", "3 pieces")
    other = await open_page(phone, script)
    await other.tap("#remove")
    await shows(other, "#remove-notice", "Another tab")
    await page.tap("#stop")
    await shows(page, "#detail", "kept for next time")
    await expect(other.locator("#remove-notice")).to_be_hidden()
    await other.locator("#remove").evaluate("(button) => [button.click(), button.click()]")
    await shows(page, "#stored", "None")
    await expect(page.locator("#detail")).to_be_empty()
    assert await other.is_hidden("#remove-notice")
    other.on("dialog", lambda question: question.accept())
    imported = load_identity(tmp_path)
    await other.set_input_files("#identity-file", tmp_path / FILE_NAME)
    await shows(page, "#device", imported.id)
    assert await page.is_hidden("#activity")


async def test_the_public_name_follows_a_blanked_one(phone, script, rng):
    script.total, script.labels = 5, {"name": "pocket"}
    page, _ = await join(phone, script.url, name="pocket"), await script.welcome()
    await page.tap("#stop")
    await page.fill("[name=name]", "")
    await page.tap("#start")
    script.grant(peer := await script.welcome(), *(files := make_files(rng, 1)))
    await shows(page, "#labels", "once the device has credit")
    await peer.holds(*files)
    await answer_a_call(peer, files, rng)
    script.labels = {}
    peer.say(messages.Fates(used=[1]))
    await expect(page.locator("#labels")).to_have_text("In public it has no name and no owner.")
