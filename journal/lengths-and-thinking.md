# The default length, and a budget for thinking

**Problem.** A checkpoint that names no length had its replies cut at 1,024 tokens, and no setting changed that. A thought could take 32,768 tokens, which is many hours at a fleet's pace.

**The length.** A new import's default is 32,768. The whole context would let a reply that repeats itself run for days. Existing versions keep theirs, since it is a part of their hash.
The setting `default_max_tokens` replaces a version's. It is bound with the id, so a retry gets the same reply after it changes. Putting it in the manifest instead would need a publish for each change.

**The budget.** Once it is spent, the sampler writes a line break and `</think>`, and the model answers. That follows from the reply alone, so a takeover and the reference need nothing more.
It waits for the end of a character, since a grammar refuses half of one.

| option | why not |
| --- | --- |
| End the reply at the budget | `max_tokens` does that, and leaves no answer |
| Count in the grammar | It counts characters, and plain chats would each need a parser's process |
| Add a sentence such as "time is up", as Qwen's guide does | It is one model's, in one language, and would show as the model's own thought |

No field is standard, so those of vLLM, Qwen, OpenRouter and Anthropic are all read. OpenAI's clients have only an effort, so the lower efforts are budgets, unless the template reads the effort itself.
What a cut thought costs a real model in right answers was not measured.

**Tests.** `tests/model/test_lengths.py`.
