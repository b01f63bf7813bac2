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

## With checked work on the disk

Dispatchers later began to write checked work to their disks before its tokens are released. So `shoal bench scenarios/fifth.toml --seed 12901` ran alternately at `5d41ffb5` and `47edbdcd`, on a VM of 32 cores that ran nothing else.

| | tokens/s | p99 gap, s | CPU seconds that the VM waited for its host |
| --- | --- | --- | --- |
| 0.3.0 | 3,897; 4,065; 4,308 | 0.279; 0.276; 0.233 | 256; 71; 3 |
| `47edbdcd` | 4,156; 4,203; 4,151 | 0.248; 0.270; 0.258 | 14; 9; 8 |

The host slowed the first two runs of 0.3.0. Against its third, the worst new figures are 4% fewer tokens and a gap that is 37 ms longer. No run lost or doubled credit. All six missed the limit on pieces for each second of a core.
