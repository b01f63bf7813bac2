# A known-answer test that catches small mistakes

A backend that passes the test and is still wrong gets an honest volunteer barred, since the dispatcher catches its first wrong result.

## How we knew

We planted 22 mistakes, one at a time, in a GPU's kernels in WGSL, and ran them on Mesa's software Vulkan. The old test, one call of 208 x 96, **passed 13 of them.**

| It missed | Because | The call that catches it now |
| --- | --- | --- |
| Wrong ties, a product's lowest bits, and three wrong orders of products | Rounding to 16 and then 8 bits hides a float's last digit | Edges |
| An integer that is truncated to a float | No accumulator was above 2^24 | Wide edges |
| Hadamard blocks of 32 | 96 has no larger block | Edges, of width 64 |
| A product that stops at column 512 | Both widths were smaller | Widths of 1,552 and 1,088 |
| Flushed subnormals, in or out; overflow; the clip at 2^40; the least peak | No scale reached them | Three calls with extreme scales |

It also never tried a slice of the arithmetic's first level. The eight calls now catch all 22 in WGSL. CI plants 24 in a plain NumPy expert (`tests/model/test_known_answer.py`).
They also catch kernels that use the driver's own floats, on Mesa 26.2, by the call with subnormal scales.

## Edges

An edge is a scale or a gate whose next float gives another sum. An error of one last digit there moves a row to the other side.
To find one, start at a random float, and try steps of 2^20, 2^19 and so on down to 1, taking each that leaves the sum as it was.
The first five narrow edges and the first two wide ones were drawn again until they caught one named mistake each. The other 21 are as they came, for mistakes that nobody has thought of.

| Option | Why not |
| --- | --- |
| Many random rows | A last digit reaches the sum in about one value of 2^14 to 2^17 (derived). Random calls of real width would take seconds in NumPy |
| Find the edges at each start | 21 calls for each edge, and the search would trust the arithmetic that it is to test |
| **Keep 28 edges as constants** | Chosen. A test checks that each still is one |

## Cost

A worker runs the test whole, and row by row. That takes 2 ms with the C kernels and 60 ms with NumPy, after 7 ms to make the calls (one run, on a busy machine).
A tab downloads the same calls, 1.2 MB of JSON.
