// The conversation with one dispatcher: leases, calls and their fates.

import { isStranger } from "../page.js";
import { fromJson } from "./bytes.js";
import { CALL, PART, PART_BYTES, inParts, packClaim, packResult, unpackCall } from "./frames.js";
import { traffic } from "./traffic.js";

const DIAL_TIMEOUT_MS = 10_000;
const SILENT_MS = 5000;
// Between a relayed line's tries of the direct way.
const FIRST_RELAYED_MS = 8000;
const LONGEST_RELAYED_MS = 600_000;
const FIRST_HEARTBEAT_MS = 5000;
const QUIET_MS = 500;
const GREETING = ["hello", "signature"];
const MAX_CALLS_IN_HAND = 1024;
const MAX_UNSENT_BYTES = 16 << 20;
// Heartbeats may wait behind claims for as long as these take at the first rate, or a part at the second.
const SLOW_BYTES_PER_MS = 10;
const SLOWEST_BYTES_PER_MS = 1;

/** The browser throws for a ws:// URL in an https:// page. That is one more address that can't be reached. */
function dial(url) {
  try {
    return new WebSocket(url);
  } catch {
    const unreached = { close() {} };
    setTimeout(() => unreached.onclose());
    return unreached;
  }
}

export class Line {
  awaiting = { cluster: "", calls: new Map(), claims: new Map() };
  leases = new Map();
  heartbeatMs = FIRST_HEARTBEAT_MS;
  unansweredHeartbeats = 0;
  calls = 0;
  reached = false;
  metStranger = false;
  welcomed = false;
  unneeded = false;
  refusal = null;
  #socket;
  #volunteer;
  #catchingUp = [];
  #onEnd;
  #sign;
  #url;
  #inHand = 0;
  #unreadClaimBytes = 0;
  #onMore = null; // While a part awaits its answer.
  #quickestMs = Infinity;
  #quietSince = 0; // The last frame came then, or the first unanswered heartbeat left.
  #extraHeartbeats = 0; // Unanswered, and sent before their time.
  #unsent = []; // What waits for the welcome.

  /**
   * `relay` is the front to dial in place of the dispatcher, or "". `volunteer` has `receipts`, `nameInWelcomes`, `greet(line)`,
   * `sign(url, relay, nonce)`, `compute(hashes, work, binding)` and `onAssignment(message)`.
   * `relayAt` may be this page's own URL, which has the key anyway, and which the cluster may not know.
   * A line `stays` at the relay if the direct way leads to another cluster.
   */
  constructor(url, relay, volunteer, { relayAt = relay, stays = false } = {}) {
    const dialled = relay ? `${relayAt.replace("http", "ws")}/relay/${url.split("/")[2]}` : url;
    this.isUnderAlias = relayAt !== relay;
    this.#sign = (nonce) => volunteer.sign(url, relay, nonce);
    this.#url = url;
    this.#volunteer = volunteer;
    this.ended = new Promise((resolve) => (this.#onEnd = resolve));
    this.#socket = Object.assign(dial(dialled), {
      binaryType: "arraybuffer",
      onopen: () => {
        this.reached = true;
        volunteer.greet(this);
      },
      onmessage: ({ data }) => this.#onFrame(new Uint8Array(data)),
      onclose: () => this.close(),
    });
    setTimeout(() => this.welcomed || this.close(), DIAL_TIMEOUT_MS);
    if (relay && !stays) this.#leaveRelay(url, FIRST_RELAYED_MS);
  }

  /** Ends the line once its dispatcher can be dialled, since relayed calls share a core with chats. */
  #leaveRelay(url, pauseMs) {
    const tryDirect = () => {
      if (![WebSocket.CONNECTING, WebSocket.OPEN].includes(this.#socket.readyState)) return;
      const probe = Object.assign(dial(url), {
        onopen: () => [probe, this].forEach((each) => each.close()),
        onclose: () => this.#leaveRelay(url, Math.min(2 * pauseMs, LONGEST_RELAYED_MS)),
      });
      setTimeout(() => probe.close(), DIAL_TIMEOUT_MS);
    };
    setTimeout(tryDirect, (pauseMs * (1 + Math.random())) / 2);
  }

  get open() {
    return this.#socket.readyState === WebSocket.OPEN;
  }

  get takesClaims() {
    const isCurrent = this.welcomed && this.awaiting.cluster === this.#volunteer.receipts.cluster;
    return this.open && isCurrent && !this.unansweredHeartbeats;
  }

  /** Those that no claim ahead of them excuses. */
  get missedHeartbeats() {
    const unread = this.#unreadClaimBytes;
    const excusedMs = unread && Math.max(unread / SLOW_BYTES_PER_MS, PART_BYTES / SLOWEST_BYTES_PER_MS);
    return this.unansweredHeartbeats - this.#extraHeartbeats - Math.floor(excusedMs / this.heartbeatMs);
  }

  /** For the page's words. The line itself is given longer. */
  get isSilent() {
    return this.missedHeartbeats > 0 && performance.now() > this.#quietSince + SILENT_MS;
  }

  say(type, fields = {}) {
    const frame = new TextEncoder().encode(JSON.stringify({ type, ...fields }));
    if (this.welcomed || GREETING.includes(type)) this.#send(frame);
    else if (this.open) this.#unsent.push(frame);
  }

  /** Resolves when the dispatcher has read all that was sent before, or never will. */
  async heartbeat() {
    if (!this.open) return;
    if (!this.unansweredHeartbeats++) this.#quietSince = performance.now();
    await new Promise((resolve) => {
      this.#catchingUp.push(resolve);
      this.say("heartbeat");
    });
  }

  /** Whether it seems to hang while it owes fates. One that is only quiet gets a heartbeat, for a later look. */
  checkForHang() {
    if (!this.awaiting.calls.size || performance.now() < this.#quietSince + QUIET_MS) return false;
    if (this.unansweredHeartbeats) return true;
    this.#extraHeartbeats = 1;
    this.heartbeat();
    return false;
  }

  /** How much longer than at its best a round trip takes now. */
  async delayMs() {
    const sentAt = performance.now();
    await this.heartbeat();
    const tookMs = performance.now() - sentAt;
    this.#quickestMs = Math.min(this.#quickestMs, tookMs);
    return tookMs - this.#quickestMs;
  }

  /** One at a time. Results and heartbeats pass between the parts of a large one, however slow the uplink is. */
  async claimNext() {
    if (!this.open || !this.#volunteer.receipts.unclaimed.length) return;
    const claim = packClaim(...this.#volunteer.receipts.claimNext(this.awaiting));
    for (const frame of inParts(claim)) {
      this.#unreadClaimBytes += frame.length;
      this.#send(frame);
      if (frame[0] === PART && this.open) await new Promise((resolve) => (this.#onMore = resolve));
      this.#onMore = null;
    }
  }

  close() {
    this.#socket.close();
    this.#volunteer.receipts.orphan(this.awaiting);
    for (const resolve of this.#catchingUp.splice(0)) resolve();
    this.#onMore?.();
    this.#onEnd();
  }

  #send(frame) {
    if (!this.open) return;
    traffic.count(frame.length);
    this.#socket.send(frame);
    if (this.#socket.bufferedAmount > MAX_UNSENT_BYTES) this.close();
  }

  async #onFrame(frame) {
    traffic.count(frame.length);
    this.#quietSince = performance.now();
    try {
      if (frame[0] === CALL) await this.#onCall(unpackCall(frame));
      else await this.#onControl(fromJson(frame));
    } catch (error) {
      console.warn("ignored a message from a dispatcher:", error);
    }
  }

  async #onCall({ id, ticket, leaseIds, work, binding }) {
    if (this.#inHand >= MAX_CALLS_IN_HAND) return this.say("decline", { call: id });
    const { receipts } = this.#volunteer;
    const hashes = leaseIds.map((lease) => this.leases.get(lease));
    this.#inHand++;
    const result = await this.#volunteer.compute(hashes, work, binding);
    this.#inHand--;
    const receipt = { ticket, hashes, work, sums: result?.sums, proofs: result?.proofs };
    if (!result || !receipts.keep(this.awaiting, id, receipt)) return this.say("decline", { call: id });
    this.calls++;
    if (this.open) this.#send(packResult(id, { ...receipt, proofs: result.compact ?? result.proofs }));
    else receipts.orphan(this.awaiting);
  }

  async #onControl(message) {
    switch (message.type) {
      case "renewal":
        this.unneeded = Boolean(message.unneeded);
        this.unansweredHeartbeats = this.#extraHeartbeats = 0;
        this.#unreadClaimBytes = this.#onMore ? PART_BYTES : 0;
        this.#catchingUp.shift()?.();
        return this.#volunteer.receipts.settle(this.awaiting, message.fates ?? {});
      case "more":
        this.#unreadClaimBytes = 0;
        return this.#onMore?.();
      case "fates":
        return this.#volunteer.receipts.settle(this.awaiting, message);
      case "ping":
        return this.say("pong", { nonce: message.nonce });
      case "leases":
        return void (this.leases = new Map(message.leases));
      case "assignment":
        return this.#volunteer.onAssignment(message);
      case "challenge":
        return this.say("signature", await this.#sign(message.nonce));
      case "welcome":
        // The trial of a restore has no name, but a path of its own.
        if (this.#volunteer.nameInWelcomes && isStranger(this.#url, message.cluster, this.#volunteer.nameInWelcomes)) {
          [this.reached, this.metStranger] = [false, true];
          return this.close();
        }
        this.welcomed = true;
        this.awaiting.cluster = message.cluster ?? "";
        this.#volunteer.receipts.follow(this.awaiting.cluster);
        for (const frame of this.#unsent.splice(0)) this.#send(frame);
        return void (this.heartbeatMs = 1000 * message.heartbeat_s);
      case "refusal":
        this.refusal = message;
        return this.close();
    }
  }
}
