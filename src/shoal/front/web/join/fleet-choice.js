// Of the fleets that the cluster offers this device, the nearest: shoal/worker/fleet_choice.py.

import { choice } from "./random.js";

const TRIPS = 3; // The first also opens the connection.
const [AS_NEAR_MS, AS_NEAR_TIMES] = [10, 1.25];
const [STAYS_MS, STAYS_TIMES] = [30, 2];
const AWAITED_MS = 300_000; // So that a fleet which restarts still has its devices.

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

export class FleetChoice {
  joined; // Its directory.
  #missedAt = Infinity; // Since when that fleet has not answered.

  /** Its directory. Each fleet is given by its fronts' URLs. */
  async nearest(offered, read) {
    const answers = await Promise.all(offered.map((urls) => timeFleet(urls, read).catch(() => null)));
    const isMissed = offered.some((urls, at) => !answers[at] && urls.some((url) => this.joined?.coordinators.includes(url)));
    this.#missedAt = isMissed ? Math.min(this.#missedAt, performance.now()) : Infinity;
    const timed = answers.filter(Boolean);
    if (!timed.length || (isMissed && performance.now() - this.#missedAt < AWAITED_MS)) {
      throw new Error("no coordinator of this device's fleet answers");
    }
    const bestMs = Math.min(...timed.map((each) => each.roundTripMs));
    const stays = (each) => each.directory.fleet === this.joined?.fleet && each.roundTripMs <= STAYS_TIMES * bestMs + STAYS_MS;
    this.joined = (timed.find(stays) ?? timed.find((each) => each.roundTripMs <= AS_NEAR_TIMES * bestMs + AS_NEAR_MS)).directory;
    return this.joined;
  }
}
