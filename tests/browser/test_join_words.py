"""Words on the join page stay true."""

import re

from shoal.model.experts.work import encode_work
from shoal.wire import messages
from tests.browser.phone import join, shows
from tests.browser.scripted import load, make_files, serving
from tests.browser.test_resting import BATTERY
from tests.clusters import eventually
from tests.model.expert_cases import random_work

FIND_THE_LINE = """async () => {
  const { prototype } = (await import("./volunteer.js")).Volunteer;
  const { get } = Object.getOwnPropertyDescriptor(prototype, "welcomedLines");
  [self.line] = await new Promise((found) => {
    Object.defineProperty(prototype, "welcomedLines", {
      get() {
        found(get.call(this));
        return get.call(this);
      },
    });
  });
  await line.heartbeat();
}"""
PASS_THREE_HEARTBEATS = """() => {
  const [now, post] = [performance.now.bind(performance), postMessage.bind(self)];
  for (const passedMs of [5000, 10000, 15000]) {
    line.heartbeat();
    performance.now = () => now() + passedMs;
  }
  self.postMessage = (message, ...rest) => post(Object.assign(message, { isAfterHang: true }), ...rest);
}"""
COUNT_LATER_STATUSES = """window.laterStatuses = 0;
window.Worker = class extends Worker {
  constructor(...given) {
    super(...given);
    this.addEventListener("message", ({ data }) => {
      if (data.isAfterHang && Object.values(data).includes("status")) laterStatuses++;
    });
  }
};"""


async def test_the_key_card_does_not_deny_credit_that_the_page_shows(phone, script, rng):
    async def refuse(route):
        if route.request.method == "GET":
            return await route.fulfill(json={"terms": {"credit": 3}, "nonce": "00"})
        error = {"code": "too_little_credit", "message": "A key needs 3 credit, and this device has 0."}
        return await route.fulfill(status=403, json={"error": error})

    await phone.route("**/v1/volunteer-keys/*", refuse)
    page, peer = await serving(phone, script, files := make_files(rng, 1))
    await page.tap("#get-key")
    await shows(page, "#key-notice", "A key needs 3")
    peer.call(1, [0], encode_work(random_work(rng, load(files), 1, 3)), pieces=3)
    await peer.result()
    peer.say(messages.Fates(used=[1]))
    await shows(page, "#total", "3")
    assert "this device has 0" not in await page.inner_text("#key-card")


async def test_a_tab_does_not_say_that_it_serves_while_its_dispatcher_hangs(phone, script, rng):
    await phone.add_init_script(COUNT_LATER_STATUSES)
    page, peer = await join(phone, script.url), await script.welcome(heartbeat_s=1000.0)
    script.grant(peer, *(files := make_files(rng, 1)))
    await peer.holds(*files)
    await shows(page, "#state", "Serving")
    await eventually(lambda: peer.heartbeats)
    (network,) = [thread for thread in page.workers if thread.url.endswith("network-thread.js")]
    await network.evaluate(FIND_THE_LINE)
    peer.renewal_delay_s = 1000
    await network.evaluate(PASS_THREE_HEARTBEATS)
    await page.wait_for_function("() => laterStatuses > 1")
    assert "Serving" not in await page.inner_text("#state")


async def test_a_tab_that_comes_to_rest_shows_the_ledgers_total(phone, script, rng):
    await phone.add_init_script(BATTERY)
    page, _ = await serving(phone, script, make_files(rng, 1))
    await shows(page, "#state", "Serving")
    await shows(page, "#total", "0")
    await page.evaluate("() => { const now = Date.now(); Date.now = () => now; }")  # No look falls due.
    script.total = 77
    await page.evaluate("battery.level = 0.2")
    await shows(page, "#state", "Resting")
    await shows(page, "#total", "77")


async def test_a_resting_tab_shows_the_data_of_a_new_month(phone, script, rng):
    await phone.add_init_script(BATTERY)
    page, _ = await serving(phone, script, make_files(rng, 1))
    await shows(page, "#traffic", re.compile(r"^[0.]*[1-9]"))
    await page.evaluate("battery.level = 0.2")
    await shows(page, "#state", "Resting")
    await page.evaluate("() => { Date.prototype.getFullYear = () => 3000; }")
    await shows(page, "#traffic", re.compile(r"^[0.]+\s"))
