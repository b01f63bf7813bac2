// Shows what the device is doing.

import { byId, count, element } from "../page.js";

const MAX_LISTED_SLICES = 6;
const NOT_NEEDED = "Chats hardly use this device, and others hold its slices. Leave it on as a spare, or stop it.";

export function size(bytes) {
  const [unit, scale] = bytes >= 1e9 ? ["GB", 1e9] : bytes >= 1e6 ? ["MB", 1e6] : ["kB", 1e3];
  return `${Number((bytes / scale).toPrecision(3))} ${unit}`;
}

const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
export const sentence = (text) => text && `${text[0].toUpperCase()}${text.slice(1).replace(/\.$/, "")}.`;

/** Text is set only when it changes, so that screen readers announce it once. */
export function setText(id, text) {
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

export function showState(title, tone, detail = "") {
  setText("state", title);
  setText("detail", detail);
  byId("state").className = `state ${tone}`;
}

export function showNotice(id, text) {
  setText(id, text);
  byId(id).hidden = !text;
}

export function showLending(lending) {
  for (const id of ["intro", "choices", "import", "storage"]) byId(id).hidden = lending;
  byId("stop").hidden = byId("shelf").hidden = !lending;
  byId("stop").disabled = false;
  byId("activity").hidden &&= !lending;
  byId("slices").replaceChildren();
  byId("loading").hidden = true;
}

function describe({ ready, leaving, connected, isUnheard, leased, isNeeded, stock, idleReason, trouble, turnedAway, unsettled }) {
  if (leaving) return [byId("stop").disabled ? "Stopping" : "Going to rest", "warn", `Settling the credit for ${plural(unsettled, "call")}.`];
  if (!ready) return ["Starting", "warn", stock.loading ? "Checking stored slices." : "Testing itself."];
  if (!connected) return [turnedAway ? "Turned away" : "Connecting", "warn", sentence(trouble)];
  if (isUnheard) return ["Waiting", "warn", "The cluster has stopped answering."];
  if (!isNeeded) return ["Not needed now", "", NOT_NEEDED];
  if (leased.size) return [`Serving ${plural(leased.size, "slice")}`, "good", "Keep this tab in front."];
  if (stock.loading) return ["Downloading", "warn", "It serves as soon as a slice is here."];
  return ["Idle", "", sentence(idleReason || "waiting for a lease")];
}

function sliceRow({ hash, layer, firstExpert, experts, sizeBytes }, leased) {
  const row = element("li");
  row.append(
    element("span", `Layer ${layer}, experts ${firstExpert}–${firstExpert + experts - 1}`),
    element("span", size(sizeBytes), "muted"),
    leased.has(hash) ? element("span", "serving", "tag good") : element("span", "stored", "tag"),
  );
  return row;
}

function showStock({ slices, loading, trouble }, leased, budgetBytes) {
  const ordered = [...slices].sort(
    (a, b) => leased.has(b.hash) - leased.has(a.hash) || a.layer - b.layer || a.firstExpert - b.firstExpert,
  );
  const rows = ordered.slice(0, MAX_LISTED_SLICES).map((slice) => sliceRow(slice, leased));
  if (slices.length > rows.length) rows.push(element("li", `and ${slices.length - rows.length} more`, "muted"));
  if (!slices.length && !loading) rows.push(element("li", "None yet.", "muted"));
  byId("slices").replaceChildren(...rows);
  const usedBytes = slices.reduce((sum, each) => sum + each.sizeBytes, loading?.loadedBytes ?? 0);
  setText("used", `${size(usedBytes)} of ${size(budgetBytes)}`);
  byId("loading").hidden = !loading;
  if (loading) {
    byId("progress").value = loading.loadedBytes / loading.sizeBytes;
    setText("loaded", `${size(loading.loadedBytes)} of a slice of ${size(loading.sizeBytes)}`);
  }
  showNotice("storage-notice", trouble);
}

export function showStatus(status, budgetBytes) {
  showState(...describe(status));
  showStock(status.stock, status.leased, budgetBytes);
  showNotice("refused-notice", status.refused ? `${plural(status.refused, "piece")} failed the check.` : "");
}
