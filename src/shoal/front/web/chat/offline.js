// A service worker. Chats are kept under one coordinator's address, so the page must open while that one is down.

const SILENCE_MS = 3000;
const MODULES = ["cluster", "drafts", "history", "literal", "main", "markdown", "models", "replies", "view"].map((name) => `chat/${name}.js`);
const PARTS = [...MODULES, "chat.css", "shoal.css", "logo.svg", "linked-key.js", "page.js", "join/settings.js", "vendor/markdown-it.js"];
const FILES = ["chat", ...PARTS.map((part) => `web/${part}`)].map((path) => new URL(path, location).href);

let isDown = false; // Since the page last began to load.

/** All of them or none, so that they are of one release. */
const keepFiles = async () => (await caches.open("shoal.chat")).addAll(FILES);

async function load(request) {
  const kept = await caches.match(request, { ignoreSearch: true, ignoreVary: true });
  if (!kept) return fetch(request);
  if (isDown) return kept;
  const silence = new Promise((resolve) => setTimeout(resolve, SILENCE_MS));
  const response = await Promise.race([fetch(request).catch(() => null), silence]);
  if (response && response.status < 500) return response;
  isDown = true;
  return kept;
}

addEventListener("install", (event) => event.waitUntil(keepFiles().then(() => skipWaiting())));
addEventListener("fetch", (event) => {
  if (!FILES.includes(event.request.url.split(/[?#]/)[0])) return;
  if (event.request.mode === "navigate") {
    isDown = false;
    event.waitUntil(keepFiles().catch(console.warn));
  }
  event.respondWith(load(event.request));
});
