# A new owner was lost, and an emptied name stayed public

**Found by** independent tests of credit, and of workers and the join page (model-run).

**How it showed.** After a dispatcher's restart, the ledger went on naming the last `--owner` half the time. A name emptied on the join page stayed public.

**Cause.** The labels of one round's batches were merged in the order of the batches' random keys. A label was stored only with
work, also one that cleared a name, and the page said "clear" only in the first spell after the change.

**Fix.** A label carries the time at which it was said, which orders it within one fold. A cleared part is stored at once, and
folding drops it if the device has never worked. The page says "clear" at every start.

**Tests.** `tests/ledger/test_labels.py`, and `test_an_empty_field_keeps_a_label_unless_it_was_emptied` in `tests/browser/test_join_page.py`.

**Cost.** A label has one more field, which earlier releases ignore. Two changes within one fold, at coordinators whose clocks
differ by more than the time between them, can still be swapped until the device next connects and works.
