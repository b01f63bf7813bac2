# Deleting the code that ran two releases together

**The problem.** 0.3.1 could serve beside 0.2.1 and 0.3.0, and go back to either. Of its 38 known issues, 13 concerned upgrades or old releases.
Each fix hid something more from an old release: a binding in a decoy, an answer under another field's name, check keys under another suffix.
And a peer's release was guessed, from a missing clock, a missing name, or the revision of its replies.

**The decision.** From 0.4 an upgrade stops all coordinators, and a fence shuts earlier releases out. So all of that goes: 343 lines of source, with 68 new ones in their place.

| Deleted | It was for |
| --- | --- |
| Masking and pinning bindings | A front of 0.2.1, which hashed less of a request, and freed an id after a refusal |
| Hiding answers, and three more splitters over each reply with tools | A front of 0.3.0, which split words and calls otherwise |
| Sealing a job's ending a second time, and handing a job to an older front | The same release |
| Hiding retired check keys | A dispatcher of 0.2.1, which blamed a device for keys that it could not read |
| Revisions in the map, in gossip, in an engine's load and in a chat's start | Choosing an engine, and answering 503 while an older front might have the answer |
| Waiting for the upgrade's end before signing ids | A front that could not read a signed id |

## What stays

**Every reader.** What that code wrote is still in users' stores: `Binding.masked`, void bindings, `unseen_parts`, `unseen_answer`, and keys that end in `.2`.
The deleted tests were the only ones that read those, since they wrote them first. Each reader now has a test that writes the old form by hand.

Whole readers are in one `legacy.py` for each package. Three kinds are not:

- A field of an old record stays in its struct, with a line or two that read it.
- `Request.content` keeps its branches by revision. New ids are bound under the lowest revision that gives their answer, so most of those branches are live.
- Moving an identity of 0.1 to a key has routes and commands of its own, and keeps its modules.

**The revision in `/v1/status`,** because `shoal model publish --stage` of 0.3.1 reads it.

**The parser's check of its asker's revision.** It guards against installing over a running coordinator, which no fence sees.

## What it rests on

Coordinators of two formats can't talk to each other. Two releases of one format can, and nothing now stops them from giving one id two answers.
So `test_a_format_has_one_revision_of_replies` fails if `REVISION` rises and `FORMAT` does not. The price is an outage for every release that changes a reply.

## What went wrong

- The trial patch also dropped the check that a resumed job's stream is split as it began. It was put back, and went later with the resuming itself.
- That patch let a folder that had gone back to 0.2.1, and rotated its key there, refuse to start. Such folders exist already, so that is stored data. [It starts again](bugs/keys-that-nothing-orders.md).
