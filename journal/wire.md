# The wire

## The problem

Devices sit behind NATs and proxies, some are browser tabs, and a coordinator handles tens of thousands of frames a
second on each core. The cost of a frame decides how many cores the main job needs.

## Devices

CPU for one round trip at toy size, with TLS, from earlier experiments on Python 3.11:

| Stack | µs | Browsers | Installs without a compiler |
| --- | --- | --- | --- |
| gRPC | 240 | No | Where it has wheels |
| websockets | 92 | Yes | Yes |
| aiohttp | 64 | Yes | Yes |
| **picows with aiofastnet** | 41 | Yes | Where it has wheels |
| Raw TCP with aiofastnet | 36 | No | Where it has wheels |

Dispatchers and the emulated fleet used picows until [a C loop replaced it](a-rows-bytes.md), and the volunteer's worker uses aiohttp. Both sit behind a
two-method `Connection`. Control messages are JSON, so that a browser needs no library; calls, results and claims
are raw bytes.

What we found while building it:

- picows hands over frames, not messages, and reports success when a connection dies during the handshake.
- Accepting one connection a loop turn did not pace a herd. Connections were accepted while still silent, and their
  TLS handshakes then arrived in bursts that stalled chats for about a second. With `TCP_DEFER_ACCEPT`, the longest
  gap while 3,000 devices redial is 0.2 to 0.3 s (`benchmarks/dispatch/redial.py`).
- Call ids start at a random number on each connection. From zero, a result replayed to the standby would match
  another call there, fail its check, and bar a device whose work was right.
- Fates ride on the heartbeat's answer unless there are many. A frame a second for each of 40,000 devices would
  have been a fifth more frames.

## Between coordinators

Plain TCP, or mutual TLS, with one MessagePack list of messages for each loop turn. A silent link is closed after a
second, counted in ticks, so a process that was itself paused blames nobody. Every protocol above starts afresh on
a new link, and so none needs sequence numbers or replay.

One second proved too long for the token path, where every chat passes every dispatcher. The first full-scale run
had a burst of 3.6 s gaps in its first window. We did not find its cause, and suspect a stalled machine or link.
Engines now hedge to a cell's standby when its primary misses one report, after about 0.4 s.
