// Runs a tool loop at argv[2] through Anthropic's client, with the request in argv[3]. Prints both replies.

import Anthropic from "@anthropic-ai/sdk";

const client = new Anthropic({ baseURL: process.argv[2], apiKey: "unused", maxRetries: 0 });
const body = JSON.parse(process.argv[3]);

const called = await client.messages.stream(body).finalMessage();
const result = { type: "tool_result", tool_use_id: called.content.at(-1).id, content: "7" };
const messages = [...body.messages, { role: "assistant", content: called.content }, { role: "user", content: [result] }];
const answered = await client.messages.create({ ...body, messages, tool_choice: { type: "none" }, max_tokens: 5 });

console.log(JSON.stringify({ called, answered }));
