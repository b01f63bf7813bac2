# Narrow slices on slow phones

## The problem

With hundreds of slices of one or two experts, an overloaded layer's uplinks stayed a third full. [An earlier look](tables-and-tick.md#narrow-slices) blamed the reserve of
three holders for each cold slice. That was measured with a benchmark's own placement, and it was the wrong guess.

All figures here are of one layer in virtual time, with the real dispatcher and the real market, from `python -m benchmarks.market.narrow 101 108`. Each is one run.
A stand-in for the engine keeps prompts in flight, and downloads take no more than 2 s. Nothing was run on real sockets.

## The cause

The market never moved anyone. It moves for load only when a slice's work has waited four units for 6 s. For rows, the dispatcher reported the time in which the *whole pool*
could prove those that waited: 2 to 3.5 units, while they really waited about 20. The market's simulator has its own model of waits, so it never showed this.

The dispatcher now divides the waiting rows by the pace at which rows leave. The market is unchanged. Seeds 1 to 4 were used to find this, and those below were fresh.

| Seed | Slices; copies; networks | Work over the bound: before | Now | Now, with a yielding reserve | Slices lost in a double outage: before | Now | Yielding |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 101 | 256; 7.5; 3 | 0.38 | 1.13 | 1.14 | 1.3 | 4.4 | 5.5 |
| 102 | 128; 5.4; 12 | 0.42 | 0.96 | 0.97 | 0.8 | 2.9 | 3.0 |
| 103 | 128; 6.8; 2 | 0.36 | 1.07 | 1.08 | 3.6 | 10.9 | 12.9 |
| 104 | 256; 9.0; 3 | 0.82 | 0.86 | 0.87 | 2.5 | 2.8 | 3.2 |
| 105 | 192; 4.2; 5 | 0.41 | 0.98 | 0.95 | 5.6 | 10.8 | 11.8 |
| 106 | 192; 4.5; 5 | 0.38 | 0.92 | 0.93 | 4.2 | 9.5 | 10.5 |
| 107 | 256; 3.3; 12 | 0.50 | 0.70 | 0.76 | 13.5 | 13.4 | 18.5 |
| 108 | 192; 5.5; 2 | 0.30 | 1.04 | 0.89 | 10.9 | 20.6 | 26.1 |

The load is 1.5. Uplinks went from 25 to 73% full to 63 to 89%. The bound counts a fixed size for each value, so work can pass it. The p99 gap rose by 2 to 13%.
Seeds 104 and 107 crossed the threshold before too.

## The trade against outages

**No fleet loses a slice with any one network**, before or now. The double outage takes one network and a third of the other devices, and the table has the mean of 200 draws.
There a fleet that follows its load loses up to 3.7 times as many slices as an even one, since hot slices' holders come from cold ones. That is the price's own trade, which
[the simulated cases](moves-and-first-copies.md) have always made.

**A reserve that yields was rejected.** With no reserve and a tenth of the weight on risk, the mean work was 0.95 against 0.96, and every fleet lost more slices.

## Moves

- A fleet moves in one wave, of 61 to 422 downloads. In the next 30 s, seven of the eight moved nothing, and one made 6 moves.
  Four runs of 7 to 10 minutes, at loads from 0.05 to 1.5, made one download in all after their waves.
- At a load of 0.2, long prompts already wait for the hot slices, and all four fleets that were run make their wave. At 0.05, one of eight did.
- Wide slices are not affected. With `one_layer --market 30`, the family's seeds 901 to 906 at loads of 0.5 and 1.5 made the same moves before and after, to within one.
  `fifth`, `phones-fifth`, `small-gpus-fifth` and `real-chat-fifth` made none.

Longer waits also make a whole cell count as weak sooner. One layer cannot show that, and it was not measured.
