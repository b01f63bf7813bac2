// Asks the cluster at argv[2] for the chat in argv[3] with OpenAI's client, and prints what came back.

import OpenAI from "openai";

const client = new OpenAI({ baseURL: `${process.argv[2]}/v1`, apiKey: "unused" });
const [model] = (await client.models.list()).data;
const body = { ...JSON.parse(process.argv[3]), model: model.id };
const options = { headers: { "Idempotency-Key": "from-javascript" } };

const stream = client.chat.completions.stream({ ...body, stream_options: { include_usage: true } }, options);
const streamed = await stream.finalChatCompletion();
const whole = await client.chat.completions.create(body, options);
const conflict = await client.chat.completions.create({ ...body, temperature: 0.1 }, options).catch((error) => error);

console.log(JSON.stringify({ streamed, whole, conflict: [conflict instanceof OpenAI.ConflictError, conflict.code] }));
