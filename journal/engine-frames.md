# Rows in an engine's frames, and a faster OpenSSL

## The problem

In `scenarios/real-bytes.toml`, a row cost an engine about 400 µs. A frame costs the same for one row as for many, so fuller frames seemed an easy gain.

## Where an engine's time goes

By `perf`, in `real-bytes-small.toml` on a crowded Xeon, before [narrow lanes](narrow-lanes.md):

| | Share |
| --- | --- |
| The toy trunk's kernels. At a width of 7168, its router alone has 1.8 MB a layer, which each batch reads | 44% |
| Python, of which much is for each token, and two layers share that where 58 would | 24% |
| Copies and malloc | 10% |
| Unpacking and mixing totals, which is now under 3% | 7% |
| TLS | 6% |
| Linux, and the event loop | 7% |

So the links are about a fifth of it. A link already puts all of a turn's messages in one frame. With that scenario's one engine, a frame held 3.8 rows on its way out and 3.2 on its way back.

## The link's copies

Both ends of one link in one process, with TLS, in µs for a row of 7.2 kB and its total of 17.8 kB. Each is the median of 11 turns.

| Rows in a frame | 1 | 4 | 32 |
| --- | --- | --- | --- |
| **As it is** | 64.5 | 44.3 | 44.7 |
| Decoding from a view | 70.3 | 44.8 | 48.1 |
| That, and encoding behind the length | 65.3 | 41.5 | 44.4 |
| That, into one buffer for all links | 67.0 | 41.4 | 42.9 |
| Reading into one buffer | 69.3 | 49.8 | 50.7 |
| As it is, on conda-forge's Python 3.13 with OpenSSL 3.6 | 45.3 | 25.1 | 32.2 |

No change to the copies gained more than the noise, so none was kept. Fuller frames can save at most 20 µs a row here, and OpenSSL saves as much.

## Holding answers

A dispatcher already holds a reply's answer for its engine's others, but only while [the network is crowded](platoons.md). We made it always do so, for up to 2 ms. A lone chat has no others, so it never waits.
These are turns of `real-bytes-small.toml`, cut to 40 chats for 10 s, with two engines, on four cores of a crowded machine. Every answer and credit was right.

| Three seeds | An engine's µs a row | A dispatcher's | ms a layer |
| --- | --- | --- | --- |
| **As it is** | 485, 446, 427 | 527, 490, 465 | 33.3, 26.2, 24.7 |
| Holding for 2 ms | 488, 415, 420 | 588, 506, 518 | 30.6, 26.3, 27.2 |

The engine's gain is within the noise, and the dispatcher paid more in each pair, so it was not kept. It has not run on a quiet machine, or with eight engines.
A busy engine fills its frames by itself. A real model's trunk has one engine on each machine, and costs milliseconds a row.

## Getting the faster OpenSSL

Python's `ssl` and aiofastnet use the OpenSSL that the interpreter links. AES-256-GCM ran at 4.0 GB/s with Debian 12's 3.0, and at 10.4 with 3.6.

| Option | Outcome |
| --- | --- |
| **The deployment steps take conda-forge's Python** | Chosen. They already need `micromamba`, and it serves a checkout, a wheel and a git URL alike |
| A library from PyPI | `cryptography` has a recent OpenSSL, but links it statically and has no TLS |
| uv's Python | It links OpenSSL statically, so aiofastnet takes its slower engine. Not tried |
| Loading another `libssl` under the system's Python | It would pair a library with an interpreter that was not built for it. Not tried |
| `make run` on conda-forge's Python | It uses no TLS, so it would need `micromamba` for nothing. `make run PYTHON=…` takes any Python |

It costs two things, which the manual states: `apt` no longer updates that OpenSSL, and it ignores the system's settings. The service names the system's certificate authorities itself.
A link from the environment's `ssl/certs` to those would have served commands too, but an update of the package could then write into `/etc`.

About 1,660 tests ran on that Python, from an install by git URL or path. Two failed only there, and both were the tests' own faults.
One switched the store off while ids were still being bound, and now waits for them. The other built a second hello from the client's first, and from OpenSSL 3.5 that offers two keys, where a second hello may have only one.
