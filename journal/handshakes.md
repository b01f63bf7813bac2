# What a TLS handshake costs

**Problem.** A new connection cost a front 8 to 14 ms, and no error can be sent before its handshake.

**Roofline.** A server makes one key, agrees on one secret and signs once. By `openssl speed`, an X25519 operation takes 42 µs and a P-256 signature 29, so that is about 0.11 ms.

These are 300 handshakes in memory, with Python's OpenSSL 3.0.19, in one run on a crowded machine. Its settings put P-384 first, for clients too. They allow X25519, and were not changed.

| The client offers | The server | Server, µs | Client, µs |
| --- | --- | --- | --- |
| P-384 | takes it | 3,938 | 4,684 |
| P-384 | **asks for X25519** | 243 | 1,113 |
| P-384 | asks for P-256 | 319 | 1,260 |
| P-521 | takes it | 811 | 1,107 |
| X25519 | takes it | 245 | 496 |
| X25519 | the same, with one ticket; with none | 216; 194 | 456; 463 |

So P-384 was 4 ms of the 8, and the request itself 3. Over sockets under uvloop, an X25519 handshake takes 0.7 to 0.8 ms.
With accepting, reading the request and putting it in line, a front on a crowded core opened 300 to 570 connections a second, beside 1,400 tokens a second.

**Choice.** The port already looks at each hello before it spends anything. If that offers only P-384 or P-521, and lists X25519, the handshake gets a context that has only X25519.
That costs the client a round trip. The context is made only if the machine's own settings allow X25519.

**Most clients offer X25519 anyway, and gain nothing by this.** Their handshakes were never that dear. They gain from being charged what a handshake really took: a flat 3 ms held one keyless address to 111 a second.

| Not taken | Why |
| --- | --- |
| X25519 alone, in one line | Python can set only one curve. That refuses clients without it, and drops newer OpenSSLs' post-quantum groups |
| Fewer tickets | It saves 50 µs at most |
| aiofastnet's TLS | 1.3 to 1.5 ms a handshake against 0.7 to 0.8, and the same 20 µs a write, in one run. It would also hide decrypting from the meter |

**A trap.** An address loses its handshakes if its second hellos cost too much at once. An honest herd's would now count, so those that the server asked for are exempt.
In exchange, only 512 of an address's are asked at a time, and further ones get the curve that they offered.
