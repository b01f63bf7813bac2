# Checking every result

## The problem

Workers are strangers. One wrong value in one of a token's 480 pieces changes the reply, and credit is a reason
to send junk quickly. A paused worker with old weights is wrong in the same way without meaning to be. So no
result may be used unchecked, yet coordinators can't afford to compute experts.

## The options

Costs are for one piece at 7168/2048 on one core.

| option | a lie passes with chance | coordinator time | other cost |
| --- | --- | --- | --- |
| recompute every piece | 0 | 1,400 µs | coordinators hold all the weights, so the fleet is pointless |
| recompute a sample | nearly 1 | in proportion | wrong replies are found after they were sent |
| two devices must agree | 1, for one owner with two devices | small | twice the work, and the slower of two |
| Freivalds modulo 2^64, one vector | 2^-33 for int32, and up to 1/2 for wide sums | not measured | proofs |
| the same, two vectors | 2^-66 for int32, more for wide sums | within 15% of the next | twice the keys |
| **Freivalds modulo 2^61 - 1** | 2^-61 | 9 µs | proofs; 74 kB of keys and 16 kB of scales for each expert |

The rows for 2^64 are from earlier experiments: an error of 2^v is missed with chance 2^(v - 64), which was
measured as 50% at v = 63 and 0.024% at 52. Sums reach 56 bits, so the prime is both safer and simpler to argue.

## Why it works here

Freivalds' test needs exact linear maps, which the [integer arithmetic](arithmetic.md) provides. The step between
an expert's two products is not linear, so the worker sends the first product's accumulators, and the dispatcher
repeats that step itself. It never takes the shift from the worker.

One `r2` serves all experts, so a device's summed vector is checked against the total of its pieces' terms, and
any holder can supply a piece's proof.

The price is uplink, not CPU. Proofs are 82% of a result for eight experts (90,128 of 109,842 bytes), so adding
experts on the device saves a factor of 2.3, not 8. At toy size the check saves little time either: 2.2 µs
against 3.5 µs to compute. Toy runs therefore show the check's safety, not its economy.

## What building it showed

- **Variable width opened two holes.** A header could claim enough bits for an error that is a multiple of the
  prime, which always passes. And some changes to a result, such as another shift on a vector of zeros, leave its
  values the same. Readers now bound bits plus shift, and accept only the one canonical encoding. The tests flip
  every bit of a result, headers included, and add every power of two, and the prime, to a sum.
- **Keys from another secret** would make every honest worker look like a liar, and the dispatcher would shut
  the whole fleet out. Stored keys carry a mark derived from the secret, and loading refuses a mismatch.
- **128 bits are not enough** for a dot product of 61-bit residues with a 56-bit sum of 7,168 values. It is reduced
  every 256 terms.
- The readers ran 10,000 rounds of damaged work, sums and proofs on each of the three CPU paths under
  AddressSanitizer and UndefinedBehaviorSanitizer, with no report, and agreed with NumPy on each.

## Still open

`r1` and `r2` last as long as the cluster's secret. A refusal tells a liar only that one guess was wrong, which is
worth 2^-61. The check takes no care to run in constant time, and nobody has studied what its timing might leak.
