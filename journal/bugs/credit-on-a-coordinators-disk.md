# Credit on a coordinator's disk was changed, or left behind

An independent test of untried leads (model-run) found both. A dispatcher that stops while the store is away keeps its credit in a file.

- One flipped bit in that file paid 45,592 for 12,084 pieces, for good. It had no checksum.
- After `dispatchers` went from 3 to 1, the ledger got 8,892 of 24,084 pieces. Each dispatcher read only the file with its own number.

## The fix

The checksum is in the file's name. So the content keeps its format, damage can't make a new file look like an old one, and a stop can't overwrite a file that the start failed to read.
A damaged file is logged and left, and devices claim that work. Each dispatcher takes the files whose number is its own, modulo their count.

`tests/dispatch/test_unstored.py` flips every bit of a file, and starts one, two and five dispatchers after three.

## What it costs

A file that 0.3.0 left has no checksum, and is read unchecked, once. After going back to an earlier release, a new file waits for the next upgrade, and devices claim its work meanwhile.
