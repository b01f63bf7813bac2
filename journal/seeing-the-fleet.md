# Finding the bad device and the slow chat

In a trial of 0.2.1, a worker that flipped bits was barred, and no log, status or metric named it or its address. A chat that waited 20 s for a slice
left no line with its id. Of 89 metrics, 85 had their own name as their help.

## Who has the list of devices

| Option | Steady cost | Cost of one list | Chosen? |
| --- | --- | --- | --- |
| The leader, from dispatchers' reports | An address and offences in each report, which a new leader must take in for every device | A walk over the fleet in the loop that must keep the lead, and two more hops | No. It is also away just when an operator looks |
| The store | A write for each change of state or speed | A scan | No. The store's load must not grow with the fleet |
| The front asks each dispatcher | None | A connection to each, and a page of 200 devices for each turn of its loop | Yes |

Only the last was built; the others were judged by reading. The front asks for each page, so a dispatcher needs no task and no flow control, and its core
still does no I/O. The question is one more case after the test for rows, so the row's path is as it was.

The price is that offences live in dispatchers' memory. The log and the ledger's refused pieces last longer.

## Where a reply's timings go

A retry's body equals the first one's, and programs compare them. Timings in the body would end that, or else be stored with the answer and describe another attempt.
So they are in `Server-Timing`, which browsers show by themselves: a header, a stream's comment, or a trailer where the headers left long ago.
OpenAI's clients show neither comments nor trailers, which is the cost. The log has the same figures under the request's id.

The front already knew what each request was waiting for, to word a deadline's error. A trace now notes the time whenever that changes. Sampling at the
front's tick would have touched fewer places, but resolves only seconds.
