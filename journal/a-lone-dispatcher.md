# No hop for narrow rows

**A dispatcher whose rows are under 1 KiB starts no carriers.** They saved its own core nothing, and doubled a row's CPU.

One layer of `real-chat-small.toml` was offered 13,000 rows a second by `benchmarks.dispatch.real_bytes`, on ten cores of a shared Xeon, once each.

| Carriers | The dispatcher's own core | All dispatch, µs a row | Replies' median, ms |
| --- | --- | --- | --- |
| Four | 0.79 | 151 | 15.6 |
| None | 0.81 | 65 | 15.5 |
