# What the fixes of 0.3.1 cost

`scenarios/fifth.toml` ran alternately at `5d41ffb5` (0.3.0) and `db6075d2`, three times each, on the file's seed. The machine had
32 cores of an AMD EPYC and ran nothing else, but its host was shared. The first pair waited most for that host.

| | 0.3.0 | With the fixes |
| --- | --- | --- |
| Tokens a second | 4,010; 4,235; 4,295 | 4,100; 4,117; 4,224 |
| p99 gap, in seconds | 0.261; 0.237; 0.231 | 0.262; 0.251; 0.242 |
| p99 to the first token, in seconds | 1.56; 1.56; 1.54 | 1.52; 1.53; 1.53 |
| Pieces for each second of a core | 31,860; 32,429; 32,380 | 32,342; 32,021; 32,267 |
| Coordinators' peak, in MB | 7,260; 7,363; 7,426 | 7,790; 7,810; 7,905 |

The median rate fell by 3%, which is within the old release's range. Memory rose by 6%, and nobody has traced that.
No run broke a promise. All six missed the file's limit of 40,000 pieces.
