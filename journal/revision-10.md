# Revision 10 of replies

**The problem.** Fixes to requests, templates and calls change some replies, and no id of 0.4.0 may get a second answer. An id whose reply can't differ should still be computed again.

| What changed | An id of 0.4.0 |
| --- | --- |
| More keys are honoured or refused, and long decimals in a `tool_use` are kept | Is read as 0.4.0 read it, and gets the same answer |
| The first indentation after thinking | Is computed with the old rule, which is a flag of its `Markup` |
| The judging of calls, for any request that may call a tool. A toy's are not judged | Its stored answer, or 410 |
| Arguments between tags: any tool that may be called, and earlier calls that are no object or have long decimals | The same |
| Messages that are joined, or after which no turn opens | The same |
| An effort that the template does not know | The same |
| Any request to a version with a leftover stop token | The same |

**Reading.** 0.4.0 noted each keyed request's body, so that no later release would need its reading. But an id that Shoal made carries only a hash of the reading, and would get 409. So `api/legacy.py` strips what 0.4.0 passed over.

**The indentation.** Any reply of a thinking model may begin with spaces, so a rule in `lowest_revision` would have given 410 to all of their ids.
And the upgrade, which has no model, would have had to list every begun job as one that it may fail. Stored answers need the old rule anyway, so an earlier id just keeps it.

**Jobs.** The upgrade lists a begun response if any model might answer it otherwise: if it may call a tool, or has such earlier calls, a low effort, or an unusual order of roles. It lists a batch if a line that its release took is refused now.

**A check against 0.4.0.** A throwaway script drew 4,000 bodies of all three APIs, with odd keys and orders of roles, for six published templates and six others. It resolved each with the installed 0.4.0, and with this release's reading of an earlier id.

| Of the 3,572 that 0.4.0 took | Bodies |
| --- | --- |
| Known by the same hash | All |
| Still under their revision, with the same prompt, grammar and markup | 2,524 |
| Under revision 10, with another prompt, budget or refusal | 608 |
| Under revision 10 and resolved alike, as when only the judging of calls differs | 440 |
| Under revision 10, and not foreseen by the upgrade's list | 0 |
