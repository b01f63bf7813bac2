// The live figures. What is fetched grows with slices and networks, never with devices.

import { byId, count, element, getJson, sleep } from "./page.js";
import { colourBy, showSlices } from "./slice-map.js";

const ROWS = 8;

let liveFronts = [];
let volunteers = { devices: [], owners: [] };
let ranking = "devices";

// Each row is a label, a value, and perhaps a class for the value. Numbers get a bar.
function showRows(id, rows) {
  const items = rows.map(([label, value, className]) => {
    const item = element("li");
    const isNumber = typeof value === "number";
    item.append(element("bdi", label), element("span", isNumber ? count(value) : value, className));
    if (isNumber) item.style.setProperty("--share", `${(100 * value) / rows[0][1]}%`);
    return item;
  });
  byId(id).replaceChildren(...items);
}

function showState(textContent, tone) {
  Object.assign(byId("state"), { textContent, className: `state ${tone}` });
}

function showStatus(status) {
  if (!status.versions.length) showState("No model is published yet", "warn");
  else if (status.uncovered_slices) showState(`Slices without a holder: ${count(status.uncovered_slices)}`, "bad");
  else showState("Every slice has a holder", "good");
  byId("devices").textContent = count(status.devices);
  byId("downloads").textContent = count(status.downloads);

  const shown = status.serving ?? status.versions[0];
  showSlices(status.slices.filter((slice) => slice.versions.includes(shown)));
  const networks = Object.entries(status.networks).sort((a, b) => b[1] - a[1]);
  showRows("networks", networks.slice(0, ROWS));
  byId("network-count").textContent = `${count(networks.length)} in all`;
  showRows("versions", status.versions.map((version) => [version.slice(0, 12), ...versionState(status, version)]));
  showRows("coordinators", [
    ...status.coordinators.map(({ name, live }) => [
      name,
      ...(live ? [name === status.leader ? "leader" : "up", "good"] : ["away", "bad"]),
    ]),
    ...status.joining.map(({ name }) => [name, "joining", "warn"]),
  ]);
  liveFronts = status.coordinators.filter(({ url, live }) => url && live);
}

function versionState(status, version) {
  if (version === status.serving) return ["serving", "good"];
  if (version !== status.wanted) return ["draining", "muted"];
  const slices = status.slices.filter((slice) => slice.versions.includes(version));
  return [`filling: ${count(slices.filter((slice) => slice.holders).length)} of ${count(slices.length)}`, "warn"];
}

// A quantile of the histogram, taking each bucket's gaps to be evenly spread.
function gapAt(share, counts, bounds) {
  let left = share * counts.reduce((a, b) => a + b);
  if (!left) return "–";
  const bucket = counts.findIndex((n) => (left -= n) <= 0);
  if (bucket === bounds.length) return `> ${count(bounds.at(-1))} s`;
  const seconds = bounds[bucket] + (left / counts[bucket]) * (bounds[bucket] - (bounds[bucket - 1] ?? 0));
  return seconds < 1 ? `${count(seconds * 1000)} ms` : `${seconds.toFixed(1)} s`;
}

async function refreshTraffic() {
  const own = await getJson("/v1/traffic");
  const others = liveFronts.filter(({ name }) => name !== own.coordinator);
  const answers = await Promise.allSettled(others.map(({ url }) => getJson(`${url}/v1/traffic`)));
  const fronts = [own, ...answers.flatMap((answer) => answer.value ?? [])];
  const sum = (read) => fronts.reduce((total, front) => total + read(front), 0);
  const gaps = own.gap_counts.map((_, bucket) => sum((front) => front.gap_counts[bucket]));
  byId("chats").textContent = count(sum((front) => front.chats));
  byId("tokens").textContent = count(sum((front) => front.tokens_per_s));
  byId("gap-p50").textContent = gapAt(0.5, gaps, own.gap_bounds_s);
  byId("gap-p99").textContent = gapAt(0.99, gaps, own.gap_bounds_s);
  byId("key").hidden = !own.needs_key;
}

function showVolunteers() {
  const label = (each) => (ranking === "owners" ? each.owner : each.name || each.device);
  showRows("volunteers", volunteers[ranking].slice(0, ROWS).map((each) => [label(each), each.total]));
}

function onChoice(id, choose) {
  const buttons = [...byId(id).children];
  for (const button of buttons) {
    button.addEventListener("click", () => {
      buttons.forEach((each) => each.setAttribute("aria-pressed", each === button));
      choose(button.value);
    });
  }
}

async function every(ms, refresh) {
  for (;;) {
    if (!document.hidden) await refresh().catch((error) => showState(`Out of date: ${error.message}`, "warn"));
    await sleep(ms);
  }
}

onChoice("measures", colourBy);
onChoice("rankings", (choice) => {
  ranking = choice;
  showVolunteers();
});
every(2000, async () => showStatus(await getJson("/v1/status")));
every(2000, refreshTraffic);
every(10000, async () => {
  volunteers = await getJson("/v1/volunteers");
  showVolunteers();
});
