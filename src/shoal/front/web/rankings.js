// Who has the most credit, and the reader's own row.

import { recall } from "./join/settings.js";
import { byId, count, getJson, showRows } from "./page.js";

const ROWS = 8;
const DEVICE_ID = /\b[0-9a-f]{24}\b/;

let top = { devices: [], owners: [] };
let own = null; // The credit of the device that was asked for, or else of this browser's.
let ranking = "devices";

const soughtId = () => byId("find").value.toLowerCase().match(DEVICE_ID)?.[0];

function deviceRows() {
  const listed = top.devices.slice(0, ROWS).filter(({ device }) => device !== own?.device);
  return [...listed, ...(own ? [own] : [])]
    .sort((one, other) => other.total - one.total)
    .map((each) => ({ label: each.name || each.device, value: each.total, own: each === own }));
}

function ownerRows() {
  return top.owners
    .filter(({ owner }, place) => place < ROWS || owner === own?.owner)
    .map(({ owner, total }) => ({ label: owner, value: total, own: owner === own?.owner }));
}

function describeOwn() {
  if (byId("find").value.trim() && !soughtId()) return "An id has 24 digits. The worker prints it at its start.";
  if (!own) return soughtId() ? "No credit is recorded for that id. Check it, or wait until the device has earned." : "";
  return `${soughtId() ? "That device" : "This browser"} has ${count(own.total)}${own.owner && `, for ${own.owner}`}.`;
}

function show() {
  showRows("volunteers", ranking === "owners" ? ownerRows() : deviceRows());
  byId("found").textContent = describeOwn();
}

/** The ledger knows a device only once it has earned. Until then this browser alone knows its own. */
function withLabels(credit) {
  if (credit.total) return credit;
  if (credit.device !== recall("device")) return null;
  return { ...credit, name: recall("choices")?.name ?? "", owner: recall("choices")?.owner ?? "" };
}

async function refreshOwn() {
  const id = soughtId() ?? recall("device");
  const credit = id ? await getJson(`/v1/credits/${id}`) : null;
  if (id === (soughtId() ?? recall("device"))) own = credit && withLabels(credit);
  show();
}

export async function refreshRankings() {
  top = await getJson("/v1/volunteers");
  await refreshOwn();
}

export function rankBy(choice) {
  ranking = choice;
  show();
}

byId("find").addEventListener("input", () => {
  refreshOwn().catch((error) => (byId("found").textContent = error.message));
});
