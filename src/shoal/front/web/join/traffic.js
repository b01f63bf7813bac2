// What one thread has sent and received, with the headers that a provider counts: shoal/worker/traffic.py.

const HEADER_SHARE = 0.06;
const MESSAGE_BYTES = 130;

export const traffic = {
  bytes: 0,
  mostBytes: Infinity, // A download stops here by itself, since it is too fast to wait for the page's word.
  count(payloadBytes) {
    this.bytes += MESSAGE_BYTES + Math.round(payloadBytes * (1 + HEADER_SHARE));
  },
};
