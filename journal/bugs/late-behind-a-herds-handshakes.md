# Short deadlines were missed behind a herd's handshakes (partly open)

**Found by** [the black-box check](../surges.md), in each of its runs with a herd.

**How it showed.** At the herd's front, a request with a new connection and a deadline of 0.5 to 3 s got its error up to 1.4 s late.

**Cause.** A new request needs seven to nine rounds of the loop to be accepted, to shake hands and to be read. Each round did up to 32 of the herd's handshakes and what follows
from them, and so took 150 ms. Also, a handshake waited behind eight of each other address's.

**Fix.** A turn takes one handshake, and one more for each 15 ms of work in the last turn, up to 16. So they make no turn long, and keep a fifth of the time if other work does.
Addresses alternate. While the port is crowded, the line still lets in one request for 16 handshakes, and not one for each short turn.

One coordinator with TLS and two workers, on four crowded cores, got 2,000 streams within 3 s with a deadline of 30 s. Another address sent 100 requests in 12 s with a deadline of 0.5 s,
each on a new connection. One run each, before the change to the line, and none of a herd was late:

| The herd's addresses | Handshakes to a turn | Of the 100, over 0.25 s late | The slowest |
| --- | --- | --- | --- |
| 4 | 16 | 95 | 1.49 s |
| 4 | One more for each 9 ms | 3 | 0.88 s |
| 4 | One more for each 15 ms | 0 | 0.56 s |
| 1 | One more for each 15 ms | 0 | 0.62 s |
| 40 | 16 | 99 | Over 10 s |
| 40 | One more for each 9 ms | 98 | Over 10 s |

**What is left, and why no server can mend it.** A deadline is a header, which can't be read before the handshake, and no status can be sent before it either. Until then a front knows only
the address. If more handshakes wait than it can do within a deadline, any order leaves some late, and the one with that deadline may be among them. So an address gets an equal share
of the handshakes, and no more. It is late if the herd comes from hundreds of addresses or through its own proxy, or if it asks for more than its share, as in the last row: eight a second, where 41 addresses share about 130.
So is a herd itself, if its handshakes take longer than its own deadline: 2,000 need 8 to 10 s of a whole core here, most of that in OpenSSL.
To close such a connection unanswered would fail the many whose deadlines are long. A connection that is kept open needs no handshake, and `shoal.client` has a timer of its own.

**Since then,** [cheaper handshakes](../handshakes.md), [one fair queue](../one-queue.md) and [several fronts](../front-processes.md) have replaced this fix. The limit remains, at a far higher load.

**Tests.** `test_another_addresss_handshake_passes_a_herds`, whose herd of 254 addresses used to be an open failure.

**Cost.** A herd may come in more slowly while its front is busy. With a deadline of 12 s, which is near what its handshakes take, none of it was late in two runs before the fix,
and 445 and none in two runs after it, in which the line let in one request every 50 ms. Two herds at the final code, on cores that were less crowded, had none late.
The other address had 37 and 91 late before, and none in any run after. The cores' load varied too much to say more.
