// Asks the front at argv[2] for the whole reply to argv[3], and retries argv[5] times.
// Its timeouts keep their proportions: argv[4] ms of silence, and twice that in all.

import OpenAI from "openai";

const timeout = Number(process.argv[4]);
await fetch(`${process.argv[2]}/healthz`); // Makes Node load the agent whose timeouts we change.
const agent = Symbol.for("undici.globalDispatcher.1");
globalThis[agent] = new globalThis[agent].constructor({ headersTimeout: timeout, bodyTimeout: timeout });

const client = new OpenAI({ baseURL: `${process.argv[2]}/v1`, apiKey: "unused", timeout: 2 * timeout, maxRetries: Number(process.argv[5]) });
const whole = await client.chat.completions.create(JSON.parse(process.argv[3])).catch((error) => ({ raised: `${error}` }));

console.log(JSON.stringify(whole));
