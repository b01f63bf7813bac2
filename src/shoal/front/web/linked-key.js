// The links that `shoal up` prints end in `#key=KEY`. A browser sends that part to no server, nor as a referrer.

import { recall, remember } from "./join/settings.js";

/** The newest first. Anybody can make a link, so none takes another's key away. Up to 0.4.0, only one was kept. */
export const linkedKeys = () => recall("linked-keys") ?? [recall("linked-key")].filter(Boolean);

export function forgetLinkedKey(key) {
  remember("linked-keys", linkedKeys().filter((each) => each !== key));
  remember("linked-key", null);
}

/** It leaves the address at once, so that it is not copied or bookmarked with it. A sentence's end may follow it. */
function takeFromAddress() {
  const keys = [...location.hash.matchAll(/[#&]key=([\w.-]*\w)/g)].map(([, key]) => key);
  if (!keys.length) return;
  remember("linked-keys", [...new Set([...keys, ...linkedKeys()])]);
  remember("is-link-spent", false);
  history.replaceState(history.state, "", location.pathname + location.search);
}

takeFromAddress();
addEventListener("hashchange", takeFromAddress);
