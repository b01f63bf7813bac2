# A review of compact proofs

This is a model-run review of about ten minutes, by a model that wrote none of the code. It is no cryptographer's review.
It compared the code at 7f1cf94 with [the protocol and its argument](../docs/compact-proofs.md), and with [the prototype's flaws](compact-proofs.md#what-a-review-changed).
The code that sends calls and takes results was read again at b632d18.

**I found no lie that passes, no memory error and no changed bit. I found two gaps in the tests.**

## May it become the default?

Nothing that I found in the code forbids it. I would turn it on once both of these hold:

1. The two tests below are in the suite.
2. A whole cluster with real chats is no slower with it. Checks take twice as long in a full pool, and the gain in work was measured for one layer, in virtual time.

The manual must still say that no cryptographer has reviewed the argument.

## What I read

| Question | Answer |
| --- | --- |
| Is the work fixed before the nonce? | Yes. `Caller.send` writes the work as bytes, issues the ticket, and then calls `secrets.token_bytes`. The check uses the stored work and binding. The hashed ticket also depends on the work |
| Also for hedges, trials and probes? | Yes. Nothing else in the product packs a call, and each send draws its own nonce |
| Can a device answer a nonce twice? | No. The call stops being owed before its result is checked |
| Is a term recorded early? | No. C computes terms into its own scratch, and returns them only after the last check. A refusal returns before `note_proofs` |
| Do claims stay exact? | Yes. `Checker.check` has no binding, so a compact claim is malformed. The worker and the browser keep exact proofs in their receipts |
| Do C and NumPy follow the eight steps? | Yes. Sizes and shifts come from the dispatcher, each message is hashed before its challenge, and nothing divides |
| Does the suite have the tests that the prototype's review required? | Yes, each of the nine kinds. I read `test_compact.py`, and most of the others only by name |

## What I ran

The C paths were portable C, AVX2 and AVX-512.

| Run | Result |
| --- | --- |
| The tests of compact proofs, rounding and experts | 173 passed. The 14 that use a dispatcher passed again at b632d18 |
| `tests.dispatch.sanitizing`, on seeds 71000 to 71353, until my time limit | No report. That fuzzer covers the other kernels too |
| My own mutations of 92 honest proofs, with all 16 shifts, under AddressSanitizer and UBSan | Every C path refused all 14,507, with no report. NumPy refused the 805 that it was given |
| 1,000 wild calls, on slices and keys that 0.2.1 wrote | Sums and proofs equal those of 0.2.1, in NumPy and on every C path. So do keys and terms on every C path |
| The C SHA-256, portable and in hardware, at each length to 1,024 bytes and at 1 MB | It equals `hashlib` |

Of my mutations, 644 were whole proofs of false values or false accumulators. Another 920 had extreme counts, 736 had values at the edge of their range,
and 1,840 had elements such as 0, `P - 1` and `P`. The other 10,367 had spoilt headers, cuts, splices or runs of one byte.

## Two gaps in the tests

I took nine checks out of a copy of the C checker, one at a time, and ran `tests/model/test_compact.py`. It noticed seven: `L·R`, the blend's value at the point,
Freivalds' test, the 31 bits, negative counts, the filling zeros and unreduced elements. It missed two. For each, the product refuses the proof below, and the weakened copy accepts it.

**The counts' total.** Without that check, a count may have bits above the tree's depth. Those index past the array `by_bit`, so the check also guards memory.
Add `(2**30, 0)` to the cases of `test_wrong_counts_fail`.

**The imaginary half of `equal`.** Without it, a device can prove a wrong value. It sends the true blend, and changes two imaginary parts to meet the sumcheck's claim.

Both have since been added. The second is `test_a_lie_cannot_hide_in_the_blends_imaginary_parts`.

## What I did not cover

- I followed the argument's steps, but did not derive its bound again.
- I ran no browser, CUDA, ARM or Windows build, and no cluster or rolling upgrade.
- My mutations used up to 160 columns. Only the suite's honest proofs ran at real width and at depth 21, and not under sanitizers.
- The fuzzing was not guided by coverage.
- I compared old versions' experts, and not a whole model's logits.
- I did not look at speed, the rounding's effect on quality, or whether a check's timing tells anything of the keys.
