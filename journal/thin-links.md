# A layer's route follows its link

**The problem.** One primary with a link of 10 Mbit/s [took nine tenths of all work away](bugs/a-thin-link-slowed-the-fleet.md), while its standby idled. Routes followed only silence and starved CPU, and reports still trickle through a thin link.

At full size this rule [misfired, and was changed](routes-by-time.md).

## What to measure

Only the last was built.

| Option | Verdict |
| --- | --- |
| Each layer's time, which engines already have | It is mostly the devices' time, and those are the same at the standby. A slow layer would move to and fro |
| That time, less what the dispatcher says it took | It adds work for each row, and sees nothing while only prompts run |
| A time stamp in each report | Reports wait up to 0.2 s for an answer to travel with, which is more than the delay that matters |
| An echo, twice a second | It waits in the same queues as rows, both ways and through a porter, and for no device |

## The rule

A dispatcher is avoided once four echoes in a row have queued for longer than an idle row takes, and at least 20 ms.

- A queue that all of an engine's links have is the engine's own, so twice that is added to the limit.
- A dispatcher whose core is over 65% busy is never avoided. It is itself the queue, and a move would only take that along.
- An idle link looks sound, so only work can show that it has mended. Work returns after 15 s, then after 60, and then after 240.

## Figures

`thin_link_slows_whole_fleet` has three coordinators, two layers of the real width, emulated devices and 24 chats. Each line is one run, on five crowded cores but for the first.

| Code | Tokens a second before | From 20 to 50 s after |
| --- | --- | --- |
| 0.4.0, as its tester ran it | 650 | 70 |
| A thin link counts as much as the worst starvation | 436 | 196 |
| It counts for more than any | 479 | 475 |

In the second run the thin link stayed full. The likely cause is a tie: a later run showed the standby slightly starved, and a standby that has a layer of its own counts as a little worse again.
That later run had about half the usual rate for 4 s as the link narrowed, and again for 4 s at the first retry.

## What is left

- Each engine decides alone. If half of them leave and the link then suffices, two dispatchers share the layer's devices, and neither knows the other's queues.
- A link whose delay grows for good by more than an idle row's time is taken for a thin one, until its quickest echo has faded. That takes about three minutes for each doubling.
- A full core with an idle standby moves nothing.

It costs two small messages twice a second between each engine and each dispatcher, and nothing for a row.
