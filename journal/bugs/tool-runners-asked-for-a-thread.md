# Anthropic's tool runners got 400

`client.beta.messages.tool_runner(...)` is the usual way to run a tool loop in Anthropic's Python SDK. In 2.25 it sends `thread: {"type": "create"}`, which asks the server to keep the conversation.
Shoal refused that like any unknown parameter, so every run failed at its first request. The tests had written their loops by hand.

Ignoring the parameter would be wrong: the next request then has only the new turn, and would be answered without the rest. Keeping conversations would be a new kind of stored data.
The SDKs have a way out. If the error's `details.error_code` is `thread_unsupported_request`, they send the whole conversation from then on. The refusal now says that. It costs one refused request a run.
