# A proxy's refusal ended our client's failover, and `shoal chat` hid a cut

**Found by** independent tests of the clients (model-run), as leads.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| One front's proxy answered 403 or 404, and `shoal.client` gave up though the other fronts were well | It judged by the status alone | A status without Shoal's error is final only once all fronts in a row have given one | `test_our_client_takes_a_proxys_refusal_for_final_only_if_all_fronts_give_one` |
| `shoal chat` showed a reply that was cut at its length like a whole one | It never looked at `finish_reason` | It says so on its standard error, as the chat page does | `test_chat_says_whether_a_reply_was_cut_at_its_length` |

**Cost.** A request that every proxy refuses is sent once to each. If one refuses and another front is down, the client tries until its deadline.
