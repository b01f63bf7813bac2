// Dials the dispatchers that it is assigned to, and claims what they left unsettled: shoal/worker/core.py.

import { getJson, isStranger, OWN_URL, sleep } from "../page.js";
import { IdTaken } from "./credentials.js";
import { FleetChoice } from "./fleet-choice.js";
import { Line } from "./line.js";
import { choice, inTurns, uniform } from "./random.js";
import { Receipts, weightBytes } from "./receipts.js";

const PROTOCOL = 2;
const ARITHMETIC = 2;
const MAX_UNANSWERED_HEARTBEATS = 4;
const FIRST_REDIAL_MS = 500;
const LONGEST_REDIAL_MS = 8000;
const LOOK_AROUND_MS = 2000;
const CLAIMS_WHEN_IDLE = 16;
const CLAIM_BYTES_AT_ONCE = 256 << 10; // Unless one alone is larger.
const CLAIM_PAUSE_MS = 50;
const LONGEST_CLAIM_PAUSE_MS = 3_600_000;
const REFUSED_S = 300;
const DRAIN_PAUSE_MS = 100;
const NO_SLICES = { slices: [], origins: [] };

const backoffMs = (failures) => uniform(0, Math.min(LONGEST_REDIAL_MS, FIRST_REDIAL_MS * 2 ** failures));

function precedes(order, other) {
  const at = order.findIndex((value, index) => value !== other[index]);
  return at >= 0 && order[at] < other[at];
}

export class Volunteer {
  assignment = { order: [], dispatchers: [], idle_reason: "waiting for the market's first grant" };
  trouble = "";
  refusal; // The trouble, if that is a dispatcher's word.
  leaving = false;
  nameInWelcomes; // Its cluster's, as the last directory had it.
  isSparing = false; // Then it sends one claim, and the others only once that is settled.
  #firstClaimed;
  #cluster; // The name that no rotation changes.
  #fleetChoice = new FleetChoice();
  #lines = new Map(); // By URL. A closed one stays until it is redialled or given up.
  #nextCoordinator = inTurns();
  #nextDispatcher = inTurns();
  #fronts = []; // As the cluster names them.
  #elsewhere = []; // Other fleets' fronts. They are asked while its own fail.
  #isLost = false;
  #claiming = false;
  #cutClaims = 0; // Large ones in a row whose connection ended first.
  #closed = false;
  #credentials;
  #attestation;
  #introduction;
  #host;

  /**
   * `host` has `holdings()`, `compute(hashes, work, binding)`, `follow(assignment, fronts)`, `busy()`, `onRefusal()`,
   * `onOutdated()` and `fail(error)`.
   */
  constructor(credentials, introduction, host) {
    this.#credentials = credentials;
    this.sign = credentials.sign;
    this.#introduction = introduction;
    this.#host = host;
    this.compute = host.compute;
    this.receipts = new Receipts(host.onRefusal);
  }

  get welcomedLines() {
    return [...this.#lines.values()].filter((line) => line.open && line.welcomed);
  }

  get isHeard() {
    return this.welcomedLines.some((line) => line.unansweredHeartbeats < 2);
  }

  /** With no dispatcher at all, asks a coordinator for any one, which will tell it where to go. */
  async run() {
    for (let failures = 0; ; failures++) {
      if (this.welcomedLines.length) failures = 0;
      else await this.#lookAround();
      await sleep(LOOK_AROUND_MS + backoffMs(failures));
    }
  }

  /** Takes no more calls, and returns when every answered one has its fate. */
  async drain(rests = false) {
    this.leaving = true;
    this.rests = rests;
    this.#host.follow(NO_SLICES, []);
    this.#sayToAll("goodbye", { rests });
    do {
      this.#claim();
      await Promise.all(this.welcomedLines.map((line) => line.heartbeat()));
      await sleep(DRAIN_PAUSE_MS);
      if (this.receipts.unclaimed.includes(this.#firstClaimed)) return;
    } while (this.receipts.count || this.#host.busy());
  }

  /** Drops every connection. Those that are assigned are dialled again. */
  redial() {
    for (const line of this.#lines.values()) line.close();
  }

  /** Drops every connection for good, so that its receipts change no more. */
  close() {
    this.#closed = true;
    this.redial();
  }

  reportHoldings() {
    this.#sayToAll("holdings", this.#host.holdings());
  }

  greet(line) {
    this.trouble = "";
    const holdings = { type: "holdings", ...this.#host.holdings() };
    const knows = { protocol: PROTOCOL, arithmetic: ARITHMETIC };
    line.say("hello", { ...knows, key: this.#credentials.key, deed: this.#attestation, ...this.#introduction, holdings });
    if (this.leaving) line.say("goodbye", { rests: this.rests });
    this.#beat(line);
  }

  /** Without leases, any word is taken: the cluster may have been rebuilt, with its epochs from zero. */
  onAssignment(assignment) {
    const leased = this.#assignedLines().some((line) => line.leases.size);
    if (leased && precedes(assignment.order, this.assignment.order)) return;
    this.assignment = assignment;
    const fronts = this.welcomedLines.some((line) => line.isUnderAlias) ? [OWN_URL] : this.#fronts;
    this.#host.follow(this.leaving ? NO_SLICES : assignment, fronts);
    for (const url of assignment.dispatchers) this.#dial(url);
  }

  #assignedLines() {
    const assigned = this.assignment.dispatchers.map((url) => this.#lines.get(url));
    return this.welcomedLines.filter((line) => assigned.includes(line));
  }

  #sayToAll(type, fields) {
    for (const line of this.#lines.values()) line.say(type, fields);
  }

  async #readDirectory(coordinator, query = "") {
    const directory = await getJson(`${coordinator}/v1/directory${query}`);
    if (isStranger(coordinator, directory.cluster, this.#cluster)) throw new Error(`another cluster answers at ${coordinator}`);
    return directory;
  }

  /** Its directory. A cluster without keys may refuse this page at its other fleets, and then it stays here. */
  async #findFleet(coordinator) {
    const directory = await this.#readDirectory(coordinator);
    if (!directory.fleet) return directory;
    this.#cluster = directory.cluster;
    const query = new URLSearchParams({ device: this.#credentials.key, admission: await this.#credentials.showKey() });
    const { offered } = await this.#readDirectory(coordinator, `?${query}`);
    return this.#fleetChoice.nearest(offered, (url) => this.#readDirectory(url)).catch((error) => {
      if (this.#fleetChoice.joined) throw error;
      return directory;
    });
  }

  async #lookAround() {
    try {
      const coordinator = this.#nextCoordinator([OWN_URL, ...this.#fronts, ...(this.#isLost ? this.#elsewhere : [])]);
      this.#isLost = true;
      const { dispatchers, coordinators, cluster, renamed, elsewhere = [] } = await this.#findFleet(coordinator);
      [this.#cluster, this.nameInWelcomes] = [cluster, renamed ?? cluster];
      [this.#elsewhere, this.#isLost] = [elsewhere, false];
      if (coordinators.length) this.#fronts = coordinators; // The trial of a restore names none.
      this.#attestation = await this.#credentials.fetchAttestation().catch((error) => {
        if (error instanceof IdTaken || !this.#attestation) throw error;
        return this.#attestation; // The store is away, and devices are admitted without it.
      });
      if (dispatchers.length) this.#dial(this.#nextDispatcher(dispatchers));
    } catch (error) {
      if (error instanceof IdTaken) throw error;
      this.trouble = error.message;
    }
  }

  #dial(url) {
    if (!this.#lines.has(url)) this.#keep(url).catch(this.#host.fail);
  }

  /** Dials once, and again for as long as the assignment names this dispatcher. */
  async #keep(url) {
    let failures = 0;
    do {
      let line = await this.#converse(url, "");
      const { metStranger } = line;
      // This network may let only a front's port out.
      if (!line.reached && this.#fronts.length) line = await this.#converse(url, choice(this.#fronts), { stays: metStranger });
      // A keyless cluster serves this page only under the name that it was opened by.
      if (!line.reached && this.#isUnderAlias) line = await this.#converse(url, this.#fronts[0], { relayAt: OWN_URL, stays: metStranger });
      const { welcomed, refusal } = line;
      if (refusal?.upgrade_to) this.#host.onOutdated();
      failures = welcomed && !refusal ? 0 : failures + 1;
      if (failures) this.trouble = refusal?.reason ?? `${metStranger ? "another cluster answers at" : "cannot reach"} ${url}`;
      if (failures) this.refusal = refusal?.reason;
      await sleep(1000 * (refusal ? (refusal.retry_after_s ?? REFUSED_S) : 0) + backoffMs(failures));
    } while (this.assignment.dispatchers.includes(url));
    this.#lines.delete(url);
  }

  get #isUnderAlias() {
    return this.#fronts.length > 0 && !this.#fronts.includes(OWN_URL);
  }

  async #converse(url, relay, options) {
    if (this.#closed) await new Promise(() => {});
    const line = new Line(url, relay, this, options);
    this.#lines.set(url, line);
    await line.ended;
    return line;
  }

  async #beat(line) {
    // A random first wait keeps devices that dialled together from beating together.
    await sleep(uniform(100, 1000));
    while (line.open && line.missedHeartbeats < MAX_UNANSWERED_HEARTBEATS && !this.#isSpare(line)) {
      line.delayMs().then(() => this.#claim());
      await sleep(line.heartbeatMs * uniform(0.8, 1));
    }
    line.close();
  }

  #isSpare(line) {
    const assigned = this.#assignedLines();
    const owed = line.awaiting.calls.size + line.awaiting.claims.size;
    return assigned.length > 0 && !assigned.includes(line) && line.welcomed && !owed;
  }

  /** Claims yield to calls: while calls come, one claim at a time is on the uplink. */
  async #claim() {
    if (this.#claiming) return;
    this.#claiming = true;
    const { receipts } = this;
    for (let turns = receipts.unclaimed.length, callsSeen = 0; turns > 0 && receipts.unclaimed.length; ) {
      const line = choice(this.welcomedLines.filter((each) => each.takesClaims));
      if (!line || (this.isSparing && receipts.has(this.#firstClaimed))) break;
      const isTrial = this.isSparing && !this.#firstClaimed;
      if (isTrial) receipts.putLast((this.#firstClaimed = receipts.unclaimed[0]));
      const calls = this.welcomedLines.reduce((sum, each) => sum + each.calls, 0);
      const sentAt = performance.now();
      let [count, bytes] = [0, 0];
      for (const receipt of receipts.unclaimed.slice(0, calls === callsSeen && !isTrial ? CLAIMS_WHEN_IDLE : 1)) {
        if (count && bytes + weightBytes(receipt) > CLAIM_BYTES_AT_ONCE) break;
        [count, bytes] = [count + 1, bytes + weightBytes(receipt)];
        await line.claimNext();
      }
      await line.heartbeat();
      // Nothing overtakes a message, so after a large one calls get their turn.
      if (bytes > CLAIM_BYTES_AT_ONCE && !this.leaving) {
        this.#cutClaims = line.open ? 0 : this.#cutClaims + 1;
        await sleep(Math.min((performance.now() - sentAt) * 2 ** this.#cutClaims, LONGEST_CLAIM_PAUSE_MS));
      }
      await sleep(CLAIM_PAUSE_MS);
      [callsSeen, turns] = [calls, turns - count];
    }
    this.#claiming = false;
  }
}
