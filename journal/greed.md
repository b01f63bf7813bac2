# One address, or one account, against everybody else

**The problem.** Unfinished requests without a key took hundreds of megabytes, and so did one account's `logprobs`. The causes were plain
once measured: an unread download held two chunks of 1 MiB, a head may have 1 MB, each score was 21 tuples and then 21 dicts, and a stored
answer was rendered whole before its first byte went out.

`benchmarks.front.greed`, three runs of each, alternately, on three shared cores. Each load meets a fresh process.

| load | growth before, MB | after | a bystander's slowest reply before, s | after |
| --- | --- | --- | --- | --- |
| 400 unread slices, at a front | 665 to 947 | 68 to 83 | 1.5 to 3.0 | 0.37 to 0.44 |
| The same at an origin | 508 to 1,022 | 52 to 85 | 0.05 to 0.19 | 0.06 to 0.22 |
| 400 unfinished bodies | 717 to 721 | 88 to 90 | 0.15 to 0.32 | 0.30 to 0.52 |
| 400 unfinished heads | 785 | 74 to 128 | 0.26 to 0.38 | 0.32 to 0.55 |
| 200 connections that ask for `/metrics` | 10 | 6 to 7 | 0.77 to 1.15 | 0.10 to 0.14 |
| 128 choices of 150 tokens, with 20 `logprobs` | 268 to 275 | 33 to 36 | 0.34 to 0.45 | 0.39 to 0.47 |
| 30 unread retries of that | 1,501 to 1,857 | 264 to 277 | 6.7, and twice an error | 0.32 to 0.42 |

The unfinished requests delay a bystander a little more than before, and hold more than their 16 MiB: a turn of the loop reads 256 kB from every
connection before any can be dropped. Dropping at once would also hit a crowd of long prompts whose keys had not been read yet.

Ordinary streams pay little: in `benchmarks.front.streams` a token cost the front 53 to 57 us, against 50 to 61. With 1 MB prompts it held 297 MB,
against 504 to 564, and added 43 to 112 ms to the p99 gap, against 62 to 94.

**For addresses** only the last of these was built:

| option | why not |
| --- | --- |
| So many connections or requests a second | A number that lets a carrier's NAT in lets a flood in, and a request for `/metrics` costs many times a directory's |
| A proxy in front | The defaults must be safe without one |
| **Charge the CPU that each step really takes, and count the bytes held** | Chosen. An address waits past its share, and loses only its idlest or largest connections |

Every step of a handler is paced, not only its first: 200 requests that pass cheaply and then await one answer would all render in one turn.
Loopback has no exemption, so the limits are the ones that tests and benchmarks meet. Places that can't be shared by time, the relay's and the ledger's,
go by one rule: an address may hold as many as it leaves free. The relay's old 64 shut a NAT out, and let 16 addresses fill it.

**For accounts**, reserving every request's worst case would refuse ordinary chats, whose `max_tokens` is rarely reached. So a first plain choice
stays a chat, and only the rest is weighed. Scores stay packed, which changes no stored byte.

**Not bounded:** an address's share of an origin's bandwidth, many addresses together, and the ports that are only for coordinators.
