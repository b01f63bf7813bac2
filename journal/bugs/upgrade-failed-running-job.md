# An upgrade fails a running job with tools

Found by a review of the upgrade (model-run).

**How it shows.** A response with tools or a schema that 0.3.0 had begun fails for good with 410. A batch's lines have no bound ids, and are answered.

**Cause.** Its id is bound to a revision whose replies the new release can't compute.

**A failed try.** The job began again under a private id, with its seed, and numbered its events apart. That saved it in a plain and a rolling upgrade. An independent test of jobs (model-run) then got a second answer under one id in three ways:

- A plain stream had shown part of the first reply. No record says so, least of all one that 0.3.0 wrote.
- A delete lost the private id, and the same POST ran once more.
- A coordinator that had been down returned with 0.3.0. It computed the first reply, and joined its stream to the second.

A true 410 is better than a second answer, so the change was undone.

**Why no fix covers every such job.** 0.3.0 did not record how much of a reply it had shown. Its checkpoint lags, and a plain request under the same id leaves no mark on the job. So the store looks the same whether a client saw nothing or almost all, and only the very reply of 0.3.0 is sure to be no second answer.
But the revision changed because some of those replies were wrong: they [broke their schemas](replies-broke-their-schemas.md), or [invented or dropped calls](calls-were-invented-or-dropped.md). Such a job can only get a wrong answer, a second answer or an error.

**The fix of 0.3.1, for the jobs whose reply is the same.** Every revision from 5 on keeps the model's own token wherever its grammar allows it. So the job runs once more without a grammar, and nothing is shown. If the whole reply is one that all those grammars allow, it is the very reply of the old release, and of the new one. Only then is it stored and streamed. Otherwise the job gets 410 as before.
A stream goes on in the old release's pieces, since revision 5 held no comma back. No id is rebound, so none of the three ways above is open.

## Which jobs go on

In 0.3.1, `model/text/unchanged.py` decided, and was narrow on purpose.

| | Goes on | Gets 410 |
| --- | --- | --- |
| The request | Tools that the model may choose. A schema for an object that needs all its keys | A required call, `json_object`, a format's description, or a schema with Granite's template. Their prompts have changed. Also stop strings and `logprobs` |
| Its schemas | Types, keys, lists, and enums of words in an object without inner objects | Bounds, patterns, choices and references |
| The model's own reply | Words. Calls as the model is shown them, except in XML. JSON in a usual layout, with its keys in the schema's order | Any other, such as JSON in a fence, or a call that `max_output_tokens` cuts off |

**How it was checked.** Random requests and replies, with eleven templates and Granite's tokenizer, went through the code of revisions 5, 6, 7 and 8. For each that passed the two tests, all had to make the same prompt, keep every token, and send the same events.
That found four mistakes in the first draft: the held comma, keys that the schema does not list, long or dotted keys, and the words "must be" in a schema. The last run had 2,174 such cases, and none differed. That is a test, and no proof.
On a real cluster with the toy model, six jobs that 0.3.0 had begun got the events and digests that it gave their twins.

**A fault of this fix.** An independent test of jobs (model-run) got a second answer all the same. A schema's description said "must be an integer", which adds a sentence to the prompt since revision 6, and only keys and enums had been searched for that. The test now asks the prompt's own code whether it adds the sentence. As a second guard, the reply must begin with the tokens of the old release's checkpoint, if that is still there.

**Not done.** The rest would need the prompts, grammars and parsers of each old release beside the new ones, which are thousands of lines.

**Cost.** Such a job computes its reply again from the start. One that then fails has paid for the tokens that were new.

## The fix of 0.4

All coordinators now stop for an upgrade, so the upgrade can look first. `front/jobs/unfinishable.py` names each open response whose id is bound under a revision that gave another reply, and the old release finishes those.
It has only the store, and no model. The revisions since jobs began depend on the request alone, but for one rule of revision 6 about special tokens. So a begun job of 0.3.0 is named if its text has anything that looks like one.
A job that no engine has taken is bound to no revision, and neither is a batch's line. Those just run.

**That deleted the fix above:** 156 lines of rules that each new revision had to keep true, and a second way through admission. It had already let one second answer through.
It would now serve only an operator who overrides the refusal, or restores an old backup with such a job. That job gets a true 410.

**What it can't see.** A waiting job's schema is compiled for a model. If a later release refuses a schema that an earlier one took, the job fails with that 400.

**Tests.** `tests/front/jobs/test_upgrades.py` checks that just the named jobs fail.
