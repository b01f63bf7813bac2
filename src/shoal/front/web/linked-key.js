// The links that `shoal up` prints end in `#key=KEY`. A browser sends that part to no server, nor as a referrer.

import { recall, remember } from "./join/settings.js";

/** It leaves the address at once, so that it is not copied or bookmarked with it. */
function takeFromAddress() {
  const [, key] = location.hash.match(/^#key=(\w+)$/) ?? [];
  if (!key) return;
  remember("linked-key", key);
  history.replaceState(history.state, "", location.pathname + location.search);
}

export const linkedKey = () => recall("linked-key");

takeFromAddress();
addEventListener("hashchange", takeFromAddress);
