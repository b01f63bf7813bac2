# Where the documents contradicted each other

An independent reading of 0.2.0's documents (model-run) found nineteen places where two of them disagreed. Another (model-run) held each against those of 0.2.1,
and against the code where they still disagreed. The five marked * needed more words then.

| Subject | One said; the other said | How it was settled |
| --- | --- | --- |
| Missing C kernels * | A coordinator refuses to start; engines run NumPy | One with a dispatcher refuses. The engines of any other run NumPy |
| What a version fixes | Replies; some replies changed in a release | It fixes logits. A release may change prompts and constraints, and an earlier id then gets its stored answer or 410 |
| Models that think | Their tokens are the same; their replies changed | `reasoning_content` alone changes no token. Other changes of 0.2.0 did |
| An id's binding * | It is for good; a restore forgets ids | A store that went back in time is now refused. Only an operator's restore or forced start gives up ids, and the promises now say so |
| A lost engine | Streams only pause; they get 422 | They pause, unless the reply itself keeps killing engines. Pauses and restarts no longer count |
| Mirrors | Each chat has one; one with `logprobs` has none | That one has none, and is computed again |
| A store that is away * | Requests wait; they get 503; retries join their chat | New requests and retries both need it, wait 5 s, and get 503. Running chats go on |
| How early a deadline ends | By 0.25 s; by a tenth, up to 1 s | The API's table has the code's rule, and the changelog links to it |
| Declined calls | They earn nothing; one may be paid | They earn nothing, but for [an open bug](bugs/declined-call-paid.md), which each page now names |
| Prefixes | Accounts share none; the check excused one during a fault | They share none. A chat that moves finds its own tokens at its mirror, and only a prompt that is cached whole is excused |
| A new secret | Identities and credit stay; deeds and unsettled work end | Identities and the ledger stay, and devices fetch new deeds. Unsettled work is [a known issue](../README.md#known-issues) |
| Upgrading workers | At leisure; before the last coordinator | After the coordinators. From protocol 1, all coordinators stop at once, and chats wait for upgraded workers |
| Valid JSON * | Any spelling is kept; some are forbidden | It is kept, but for the spellings in one table |
| A call's arguments | They meet the parameters; some constraints are passed over | All of them in a `strict` tool, and otherwise those that are enforced |
| A worker's budget | It bounds memory; a replaced slice stayed in it | The worker was wrong, and now keeps to it. Receipts have their own stated room |
| A vanished holder * | It is missed in 5 to 11.5 s; in 2 to 6 s; in 2 s | Within 11.5 s by heartbeats, and in 2 to 6 s by pings, as the simulator has it. The 2 s are a dispatcher's, from an overdue call |
| Unknown control messages | They are ignored; they end the connection | A worker ignores them, and a dispatcher hangs up |
| MSVC | There is a build; it was never built | The kernels are written for it, and it has not been tried |
| The `bootstrap` file | Never make it again; some steps do | Make it again only where the manual says so. It excuses no empty disk once a member holds a store |
