# A request that was slow to arrive ended after its client's deadline

**Found by** [the soak](../full-scale.md#the-missed-deadline), in 1 of 184 deadlines.

**Cause.** A client counts from its sending, and a front counted from the last bytes of the request's head.

| where the time goes | can a server know? | counted |
| --- | --- | --- |
| In the listen queue, in the TLS handshake, unread in the kernel, or while the body comes | Yes | As before |
| While the head trickles in | Yes, from its first bytes | Now |
| On the way there and back, and in opening the connection | Yes: the kernel has the least round trip | Now |
| In a lost SYN, or a lost first packet of the request | No | Only by the early sending |
| At a proxy that holds the request | No | Only by the early sending |
| Between the opening of a connection and its first bytes | It sees the gap, but not whether the client was waiting or a pool was idle | No |

**Why the rest has no fix.** Take one client that sends at 0 s and whose packets are lost for 10 s, and another that sends at 10 s. The server gets the same bytes
at the same moments. A deadline of 5 s is already past for the first, and to end the second at once would break its deadline the other way. TCP's timestamps don't tell
them apart, since a packet that is sent again has a new one. Only the client knows, so `shoal.client` has its own timer. The soak's stall of 1.8 s was of this kind,
and the 3.6 s by which its deadline now ends early would cover it.

**Tests.** `test_the_time_in_which_its_head_trickled_in_counts`, `test_the_way_there_and_back_counts_and_so_does_the_opening`, and
`test_what_trails_an_answered_request_does_not_begin_the_next`.

**Cost.** A distant client's reply has one or two round trips less.
