// Uses /v1/responses and tools at argv[2] through the helpers of OpenAI's client, with the tools in argv[3].

import OpenAI from "openai";

const client = new OpenAI({ baseURL: `${process.argv[2]}/v1`, apiKey: "unused" });
const common = { model: "toy", seed: 1 };
const messages = [{ role: "user", content: "hello" }];

const response = await client.responses.stream({ ...common, input: "hello", max_output_tokens: 5 }).finalResponse();
const calling = { ...common, messages, tools: JSON.parse(process.argv[3]), tool_choice: "required", max_tokens: 900 };
const called = await client.chat.completions.stream({ ...calling, parallel_tool_calls: false }).finalChatCompletion();

console.log(JSON.stringify({ text: response.output[0].content[0].text, call: called.choices[0].message.tool_calls[0] }));
