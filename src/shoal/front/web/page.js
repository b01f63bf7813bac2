// Small helpers for the pages. Text only ever enters a page as text.

export const byId = (id) => document.getElementById(id);
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export const count = new Intl.NumberFormat("en", { maximumFractionDigits: 0 }).format;

export function element(tag, textContent = "", className = "") {
  return Object.assign(document.createElement(tag), { textContent, className });
}

export async function getJson(url) {
  const response = await fetch(url, { signal: AbortSignal.timeout(5000) });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error.message);
  return body;
}
