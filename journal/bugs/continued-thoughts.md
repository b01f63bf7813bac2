# A continued message lost its thinking

**Found by** independent tests of prompts (model-run).

**How it showed.** With `continue_final_message`, a finished thought was dropped, an open one could follow `</think>` on V3.1, and
"The answer is" went on with "forty" for " forty". `"prefix": true` did nothing.

**Cause.** Templates show the last message as a past turn, whose thinking they drop or close. And the reply's splitter trimmed
after an opening mark, also when words had followed it.

**Fix.** The thought is read from the marks or from `reasoning_content`. It goes through the template if that shows it, as Qwen3's
does, and is otherwise written after the turn's opening. `prefix` is refused by name, since a second spelling would be a feature.

**Tests.** The last three in `tests/model/test_histories.py`.

**Cost.** These replies change, so their requests have revision 2.

The script that first showed the lost space read the model's token from `logprobs`, which now list only the content's. A copy without
that look, and with the same verdict, passes.
