# Settings, templates and request values were taken and ignored

## The problem

Tiny checkpoints that recite a fixed reply showed three faults. A config with `dual_chunk_attention_config` gave the same logits
as one without it. A template that writes calls as XML, as Qwen3-Coder's does, had its model forced into JSON. A stop string that
was a special token never stopped a reply, since a reply spells such a token as nothing.

Reading the code found more of the kind: `enable_thinking: false` for a model that always thinks, any misspelled template variable,
a message's `refusal`, its `images`, and its thought under another server's name.

The cause was the same throughout. We kept lists of what to refuse, and whatever we had not thought of passed.

## What we chose

| what | options | chosen, and why |
| --- | --- | --- |
| A checkpoint's settings | Lengthen the list of bad keys; accept what `transformers` passes over; list the harmless keys | The last. `transformers` passes over dual chunk attention too. A harmless key that we don't know costs the operator one edit, and an unknown harmful one costs wrong answers |
| The form of calls | Search the template for more marks; parse each form; render a call and compare it with ours | The last. It needs no list, and the old list of two marks is gone. Each further form would need its own grammar and parser, and we have no weights to try them on |
| When a template is refused | At import; at a request with tools | At the request, with a note at import. The model still chats, and models that are already imported are covered with no change to their versions |
| A special token in `stop` | Spell it in replies; refuse it; end the reply there | It ends the reply. Spelling it would leak it into thinking. With other text around it, it is refused, since matching that means holding tokens back beside characters |
| A switch that the template lacks | Always refuse; refuse only if the wish is unmet | The second. Clients send `enable_thinking: false` to every model, and one that never thinks meets that wish |
| A message's `name` and thought | Refuse them; write them into the content; give them to the template | The last, as `transformers` does. Frameworks send names everywhere, and a model knows only what its template shows |

The same probe found templates that drop a system message. Such a message is now refused.

A second tester (model-run) put nine conversations through the 200 templates that llama.cpp and TRL ship, and looked for each message in the prompt.
Six templates, among them DeepSeek-R1's distilled ones, keep only the last system message. They lost the first, which also holds our list of tools.
That is now refused, and so are tools and results that a template drops, although no published template for text did that. Joining the system messages
would serve more requests, but would move an instruction away from where its author put it. Of 15 published configs, the nine that 0.2.1 reads are still read.

The same tester found that `parallel_tool_calls: "false"` counted as true. It must now be a boolean.

## Old ids

An id holds a hash of the messages as they were read, so reading more of them would turn an old retry into 409. Hashing by the id's
revision would be wrong too: plain requests are still bound under revision 2, so a retry that added a `refusal` would get the
answer of the request without it. A retry is therefore read as the release that bound it read it, which the binding's `read_as` says.
An old id with a stop string or a switch that is now treated otherwise gets its stored answer, and later 410.
Of 32 ids that 0.2.1 answered with Granite, all got the same answer after the upgrade. With the stored answers deleted, 15 were computed alike and 17 got 410.

## What is left

- A template that names `<think>` and has no switch counts as always thinking. If its model never thinks, a request to turn thinking off is refused without need.
- A model that was trained on a form of calls which its template never mentions is taught the common form.
- Four templates of vision models, which can't be imported, show nothing of content that is a plain string. No probe looks for that.
- A model that was imported with an ignored setting stays as it is, since its config was not kept.
