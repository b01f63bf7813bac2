# A front shook hands with clients that had left

**Found by** [the black-box check](../surges.md), with a count of the handshakes that waited at the herd's front.

**How it showed.** When all of a herd had given up, over 1,000 of its handshakes still waited, and the front did each of them.
After 2,000 clients had sent a hello and hung up, the next one from their address waited 17 s.
So a line that is longer than its clients wait would serve none of them, for as long as they came back.

**Cause.** A connection's hello stays readable after its client has closed it, and nothing looked further.

**Fix.** The kernel is asked for the connection's state before its address pays for the handshake, and again before the handshake. That client now waits 0.06 s.

**Test.** `test_clients_that_gave_up_in_line_cost_no_handshake`.

**Cost.** Two calls to the kernel for each handshake. Only Linux says.
