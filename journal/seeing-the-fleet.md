# Finding the bad device and the slow chat

In a trial of 0.2.1, a worker that flipped bits was barred, and no log, status or metric named it or its address. A chat that waited 20 s for a slice
left no line with its id. Of 89 metrics, 85 had their own name as their help.

## Who has the list of devices

| Option | Steady cost | Cost of one list | Chosen? |
| --- | --- | --- | --- |
| The leader, from dispatchers' reports | An address and offences in each report, which a new leader must take in for every device | A walk over the fleet in the loop that must keep the lead, and two more hops | No. It is also away just when an operator looks |
| The store | A write for each change of state or speed | A scan | No. The store's load must not grow with the fleet |
| The front asks each dispatcher | None | A connection to each, and a page of up to 1,000 devices for each turn of its loop | Yes |

Only the last was built; the others were judged by reading. The front asks for each page, so a dispatcher needs no task and no flow control, and its core
still does no I/O. The question is one more case after the test for rows, so the row's path is as it was.

The price is that offences live in dispatchers' memory. The ledger's refused pieces last longer, but could be read only by one who knew the id.
`shoal offenders` now scans its days for them, and nothing new is stored. It is a command of its own, since the list of devices must answer while the store is away.
In a trial, four workers began to flip bits under load. After a restart of the cluster `shoal devices` had none of them, and `shoal offenders` all four.

### What a list costs

`benchmarks.cluster.devices` has 40,000 devices at each of two dispatchers. They, the front, the leader and the command shared two cores, on a machine of 32 whose load was 30 to 70.
Each row is one run, so the times are noisy, and the CPU figures say more. The target was a second, and the command misses it here.

| Step | `GET`, first 50 | `shoal devices` | CPU at the front, and at each dispatcher |
| --- | --- | --- | --- |
| As first written | | 2.3 s, timed once beside other lists | |
| No stranger's pace for the admin key, two pages in flight, and sorting in parts | 1.76 s | 1.55 s | |
| A page's speeds read from the tables at once | 0.93 s | 1.35 s | 0.59 s, 0.48 s |
| Texts only for the devices that are shown, under twice the machine's load | 1.23 s | 1.30 s | 0.39 s, 0.36 s |
| The same at a load of 200, beside a small cluster and a profiler | 1.04 s | 3.24 s | 0.42 s, 0.40 s |
| Only the fields that the front ranks by, 1,000 to a page, and two plain sorts. All cores were still full | 0.67 s | 1.47 s | 0.20 s, 0.09 s |

The last row's CPU leaves out what the processes use without a list, which the others include, so it overstates the gain. Old and new code in one process, without sockets,
took 136 and 64 ms at a dispatcher, and 94 and 68 ms at the front (medians of five).

On eight free cores of the half-busy machine, and with bytecode, the `GET` took 0.44 s and the command 0.97 to 1.09 s, by its options. So the target is still not safely met.
The whole list of 17 MB took 1.5 s. In the end the command took 0.3 to 0.5 s with 20 devices. With 40,000 it took 1.0 to 1.1 s, half of it for Python to start, and about 3 s to print them all.

Every row's command also compiled its libraries at each start, since that installation had no bytecode. With bytecode its CPU falls from 0.73 to 0.52 s, most of it to load aiohttp.
`shoal worker status` loaded that and NumPy for nothing: without them it takes 0.44 s of CPU, against 1.3 s.
I had not expected the first finding: the front gave the operator a third of its core, as it does any address without an API key.
Python's start is 0.3 s of the command. Where dispatchers have their own cores, the front's 0.4 s and that should be all; this was not measured.
While whole lists were read back to back, the front's slowest answer took 81 ms against 9, and a dispatcher's 31 ms against 13. Under the doubled load they were 192 against 15, and 105 against 44.
The next step would be to filter and rank at the dispatchers. That needs each device's dispatchers to agree on its state first.

### Each command

Most of the command's second was Python's start: 0.6 s, against 0.35 s for the `GET`.

| Try | Gain |
| --- | --- |
| **No collections while libraries load, and none of them at the end** | Loading fell from 0.50 to 0.36 s, for every command |
| **The system's authorities are read once, and not twice** | 43 ms |
| **`shoal offenders` no longer waits for the public's share of the ledger** | From 1.48 to 0.56 s, when asked again at once |
| `urllib` in place of aiohttp | It loads 0.29 s sooner, but can't use a proxy over TLS. Not taken |

These are medians of five, but whole lists ran once. All shared three cores of a machine that had other work. The ledger had eight days of every device.

| Seconds | 20 devices | 40,000 |
| --- | --- | --- |
| `shoal devices` | 0.38 | 0.69, and 1.01 before |
| With a filter or a sort | 0.26 to 0.33 | 0.70 to 0.72 |
| `shoal offenders` | 0.30 | 0.56 |
| `shoal worker status`; `pause`; `resume` | 0.27; 1.08; 0.29 | 0.28; 0.27; 0.28 |
| The whole list: its `GET`; the command | 0.01; 0.24 | **1.07; 2.4** |

On a busier machine the first two rows took 0.76 to 0.87 s. The whole list of 17 MB still misses the second, so the benchmark fails. Its profile is flat: decoding, merging and encoding at the front each take an eighth to a quarter.
Pages of columns, in place of an object for each device, would be the next step.

## Where a reply's timings go

A retry's body equals the first one's, and programs compare them. Timings in the body would end that, or else be stored with the answer and describe another attempt.
So they are in `Server-Timing`, which browsers show by themselves: a header, a stream's comment, or a trailer where the headers left long ago.
OpenAI's clients show neither comments nor trailers, and nearly every reply of a large model has one of those. So a client may ask for them in the body, with `X-Timings: 1`,
and gives up equal retries in that one field. A route to fetch them by id was the other way. It would need each front to remember them, and to be found again behind a balancer.

The front already knew what each request was waiting for, to word a deadline's error. A trace now notes the time whenever that changes. Sampling at the
front's tick would have touched fewer places, but resolves only seconds.

## Writing a line for each request

| Way | CPU for a line, in a loop of 10,000 |
| --- | --- |
| `logging`, with our formatter | 41 to 46 µs |
| Encoded by msgspec, and written in batches by a thread | 6 to 7 µs |
| The same, with a whole trace and its `Server-Timing` | 22 to 27 µs |

In a profile of a front that served only five-token streams, traces had 107 of the loop's 1,901 samples. A later token adds two tests.
The thread also keeps a log that nobody reads from holding up every chat.

## Alerts and libraries

The old table's "CPU near 1" would always fire for an engine with several threads, so engines are judged by their own `busy_share`.
conda-forge's Prometheus has no `promtool`, so the tests unpack Debian's.

A test now installs the lowest declared version of each library, and runs a cluster. It would not have found that msgspec 0.19's errors are no `ValueError`:
290 other tests under the old versions did. So click, msgspec and huggingface-hub now start at the tested release, and aiohttp and pymongo are held to it.
NumPy and cryptography stay low, for volunteers' old systems.

A `~` in a path is refused, and not expanded. A service and its operator have different homes, and data that 0.2.1 put in a folder named `~` would have seemed lost. Such a folder is still used if it exists.

## What the public may see

The public status of 0.2.1 listed volunteers' networks by address range, which says roughly where they live. It now numbers them by size, which still shows how many devices could fail together.
Only the admin key gets their names.
