// Of the fleets that the cluster offers this device, the nearest: shoal/worker/fleet_choice.py.

import { choice } from "./random.js";

const TRIPS = 3; // The first also opens the connection.
const [AS_NEAR_MS, AS_NEAR_TIMES] = [10, 1.25];
const [STAYS_MS, STAYS_TIMES] = [30, 2];

async function timeFleet(urls, read) {
  const url = choice(urls);
  let [roundTripMs, directory] = [Infinity];
  for (let trip = 0; trip < TRIPS; trip++) {
    const beganAt = performance.now();
    directory = await read(url);
    roundTripMs = Math.min(roundTripMs, performance.now() - beganAt);
  }
  return { roundTripMs, directory };
}

/** Its directory. Each fleet is given by its fronts' URLs. */
export async function nearest(offered, current, read) {
  const timed = (await Promise.all(offered.map((urls) => timeFleet(urls, read).catch(() => null)))).filter(Boolean);
  if (!timed.length) throw new Error("no coordinator of this device's fleet answers");
  const bestMs = Math.min(...timed.map((each) => each.roundTripMs));
  const stay = timed.find((each) => each.directory.fleet === current && each.roundTripMs <= STAYS_TIMES * bestMs + STAYS_MS);
  return (stay ?? timed.find((each) => each.roundTripMs <= AS_NEAR_TIMES * bestMs + AS_NEAR_MS)).directory;
}
