// The live figures. What is fetched grows with slices and networks, never with devices.

import { linkedKeys } from "./linked-key.js";
import { byId, count, element, getJson, isOnLoopback, isStranger, showRows, sleep } from "./page.js";
import { rankBy, refreshRankings } from "./rankings.js";
import { colourBy, showSlices } from "./slice-map.js";

const ROWS = 8;

function duration(seconds) {
  if (seconds < 0.01) return `${(seconds * 1000).toFixed(1)} ms`;
  return seconds < 1 ? `${count(seconds * 1000)} ms` : `${seconds.toFixed(1)} s`;
}

// A figure is null while there is nothing to measure.
function showFigure(id, value, format) {
  const blank = byId(id).classList.contains("muted") ? "" : "–";
  byId(id).textContent = value == null ? blank : format(value);
}

function showState(textContent, tone) {
  Object.assign(byId("state"), { textContent, className: `state ${tone}` });
}

function showChats(chats) {
  byId("summary").replaceChildren(...(chats.summary ?? []).map((sentence) => element("li", sentence)));
  byId("summary").hidden = !chats.summary?.length;
  showFigure("chats", chats.open, count);
  const stuck = chats.stuck ? `, ${count(chats.stuck)} for a slice` : "";
  showFigure("waiting", chats.waiting, (waiting) => `${count(waiting)} waiting in line${stuck}`);
  showFigure("first-p50", chats.first_token_p50_s, duration);
  showFigure("first-p99", chats.first_token_p99_s, (seconds) => `median; p99 ${duration(seconds)}`);
  showFigure("gap-p50", chats.gap_p50_s, duration);
  showFigure("gap-p99", chats.gap_p99_s, (seconds) => `median; p99 ${duration(seconds)}`);
  showFigure("work", chats.work_tokens_per_s, count);
  showFigure("capacity", chats.capacity_tokens_per_s, (tokens) => `the fleet can do ${count(tokens)}`);
  showFigure("layer", chats.slowest_layer, count);
  showFigure("layer-time", chats.slowest_layer_s, (seconds) => `takes ${duration(seconds)}`);
}

function showStatus(status) {
  const fleets = (status.fleets ?? []).map((each) => ({ name: each.name, ...fleetState(each) }));
  const unwell = fleets.find(({ tone }) => tone === "bad") ?? fleets.find(({ tone }) => tone === "warn");
  if (!status.versions.length) showState("No model is published yet", "warn");
  else if (status.uncovered_slices) showState(`Slices without a holder: ${count(status.uncovered_slices)}`, "bad");
  else if (unwell) showState(`Fleet ${unwell.name}: ${unwell.value}`, unwell.tone);
  else showState("Every slice has a holder", "good");
  showChats(status.chats ?? {});
  showFleets(status);
  showFigure("devices", status.devices, count);
  showFigure("downloads", status.downloads, (downloads) => `${count(downloads)} downloading`);

  const shown = status.serving ?? status.versions[0];
  showSlices(status.slices.filter((slice) => slice.versions.includes(shown)));
  const networks = Object.entries(status.networks).sort((a, b) => b[1] - a[1]);
  showRows("networks", networks.slice(0, ROWS).map(([label, value]) => ({ label, value })));
  byId("network-count").textContent = `${count(networks.length)} in all`;
  showRows("releases", [
    ...Object.entries(status.releases ?? {}).map(([label, value]) => ({ label, value })),
    ...Object.entries(status.turned_away ?? {}).map(([why, devices]) => {
      return { label: `Turned away: ${why}`, value: count(devices), tone: "bad" };
    }),
  ]);
  showRows("versions", status.versions.map((each) => ({ label: each.slice(0, 12), ...versionState(status, each) })));
  showRows("coordinators", [
    ...status.coordinators.map((each) => ({ label: each.name, ...coordinatorState(status, each) })),
    ...status.joining.map(({ name }) => ({ label: name, value: "joining", tone: "warn" })),
  ]);
}

function showFleets({ fleet, fleets = [] }) {
  byId("fleets-card").hidden = fleets.length < 2 && !fleets.some((each) => each.is_spread);
  byId("own-fleet").textContent = `The other figures are of ${fleet}`;
  const label = ({ name, model, closed }) => `${name}${closed ? " (closed)" : ""}: ${model || "no model"}`;
  showRows("fleets", fleets.map((each) => ({ label: label(each), ...fleetState(each) })));
  fleets.forEach(({ urls }, index) => {
    const name = byId("fleets").children[index].firstChild;
    if (urls.length) name.replaceChildren(linkTo(urls[0], name.textContent));
  });
}

/** A browser keeps keys separately for each address. Through a tunnel, another cluster may answer at that one. */
function linkTo(url, text) {
  const link = Object.assign(element("a", text), { href: `${url}/` });
  const addKeys = () => (link.hash = linkedKeys().map((key) => `key=${key}`).join("&"));
  if (!linkedKeys().length) return link;
  if (!isOnLoopback(url)) addKeys();
  else {
    const directories = Promise.all([getJson(`${url}/v1/directory`), getJson("/v1/directory")]);
    directories.then(([its, ours]) => isStranger(url, its.cluster, ours.cluster) || addKeys(), console.warn);
  }
  return link;
}

function fleetState({ live, model, devices, uncovered_slices: uncovered, is_spread: isSpread, spread_ms: spreadMs }) {
  if (!live) return { value: "away", tone: "bad" };
  if (uncovered) return { value: `slices without a holder: ${count(uncovered)}`, tone: "bad" };
  if (!model) return { value: "no model is published yet", tone: "warn" };
  if (isSpread) return { value: `its coordinators are ${count(spreadMs)} ms apart`, tone: "warn" };
  return { value: `${count(devices)} devices`, tone: "good" };
}

function coordinatorState(status, { name, live }) {
  if (!live) return { value: "away", tone: "bad" };
  return { value: name === status.leader ? "leader" : "up", tone: "good" };
}

function versionState(status, version) {
  if (version === status.serving) return { value: "serving", tone: "good" };
  if (version !== status.wanted) return { value: "draining", tone: "muted" };
  const slices = status.slices.filter((slice) => slice.versions.includes(version));
  const held = slices.filter((slice) => slice.holders);
  return { value: `filling: ${count(held.length)} of ${count(slices.length)}`, tone: "warn" };
}

async function refreshStatus() {
  try {
    showStatus(await getJson("/v1/status"));
    document.body.classList.remove("stale");
  } catch (error) {
    showState(`Out of date. ${error.message}`, "bad");
    document.body.classList.add("stale");
  }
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

// The status alone says whether the page is out of date, so that two refreshes never disagree.
async function every(ms, refresh) {
  for (;;) {
    if (!document.hidden) await refresh().catch(console.warn);
    await sleep(ms);
  }
}

onChoice("measures", colourBy);
onChoice("rankings", rankBy);
every(2000, refreshStatus);
every(10000, refreshRankings);
