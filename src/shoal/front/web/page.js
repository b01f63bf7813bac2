// Small helpers for the pages. Text only ever enters a page as text.

export const byId = (id) => document.getElementById(id);
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export const count = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;

export function element(tag, textContent = "", className = "") {
  return Object.assign(document.createElement(tag), { textContent, className });
}

export const NO_ANSWER = "The coordinator does not answer.";

// Of this page's coordinator. Behind a proxy it may have a path.
export const OWN_URL = new URL("..", import.meta.url).href.slice(0, -1);

export const isOnLoopback = (url) => /^(127(\.\d+){3}|\[::1\]|(.*\.)?localhost)$/.test(new URL(url).hostname);

/** Seen through a tunnel, a cluster's loopback is another machine's, and ours may have another cluster. */
export const isStranger = (url, itsCluster, ourCluster) =>
  url !== OWN_URL && isOnLoopback(url) && !(ourCluster && itsCluster?.startsWith(ourCluster));

export async function getJson(url, options) {
  const full = url.startsWith("/") ? OWN_URL + url : url;
  const response = await fetch(full, { ...options, signal: AbortSignal.timeout(5000) }).catch(() => null);
  const body = await response?.json().catch(() => null); // A proxy's error is no JSON.
  if (!body || !response.ok) throw Object.assign(new Error(body?.error?.message ?? NO_ANSWER), { code: body?.error?.code });
  return body;
}

// Each row has a label and a value, and perhaps a tone for the value, or `own`. Numbers get a bar.
export function showRows(id, rows) {
  const items = rows.map(({ label, value, tone, own }) => {
    const item = element("li", "", own ? "own" : "");
    const isNumber = typeof value === "number";
    item.append(element("bdi", label), element("span", isNumber ? count(value) : value, tone));
    if (isNumber) item.style.setProperty("--share", `${(100 * value) / rows[0].value || 0}%`);
    return item;
  });
  byId(id).replaceChildren(...items);
}
