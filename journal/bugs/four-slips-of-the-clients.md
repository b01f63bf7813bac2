# Four slips between a front and its clients

**Found by** an independent test of the clients (model-run).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A draining front's open reply stalled and got 503, once its relayed holder had to dial again. It was in no release | Every response of a draining front said `Connection: close`, even the relay's 101 | Not on a WebSocket | `test_a_draining_front_still_opens_a_relay` |
| Behind a proxy the worker served, but `shoal chat`, `status`, `credits` and `identity api-key` reached nothing | Only the worker read `https_proxy` | The commands' calls and `shoal chat` follow it too. `shoal.client` does if it is given `proxy_for` | `tests/cli/test_commands_behind_proxy.py` |
| The chat page gave up on every message that took over 8 s to send | Its patience covered the upload. It also left a front's silent line | A body of over 4 KiB gets the front's 30 s as well, and the page asks for an early stream | `test_a_long_message_gets_time_to_arrive` |
| With no holder, `shoal.client` said that a deadline of 0.02 s had passed, and not which slice was missing | It retried the early 503 with the rest of its deadline, and raised that attempt's 504 | It names the caller's deadline, and the earlier cause if the last try had no time | `test_our_client_names_its_callers_deadline_and_what_used_it_up` |

Without a deadline of the caller's, the client also retried a reply that had waited all of the default one for a holder, and so waited twice as long. It now stops there
(`test_our_client_does_not_wait_out_a_second_default_deadline_for_a_holder`).

**Cost.** An operator whose shell names a proxy that can't reach the cluster must list the cluster in `no_proxy`. With a long conversation, the chat page takes 38 s to leave a frozen front.
