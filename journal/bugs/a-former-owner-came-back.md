# A device's credit went back to its former owner

An independent test of dispatch (model-run) had a device name its owner at one dispatcher, and earn at another. It then took a new owner and cleared its name. When it later came to the first dispatcher with `null` labels, both old ones returned.

A dispatcher keeps a hello's labels until the device earns there, and laid each new hello over them. Now a hello replaces them. They are not dropped when the connection ends, since a device's first result may be checked after that.

The same table was emptied at 100,000 entries, so passing strangers could cost a connected device its owner. Connected devices now keep theirs.

The last two tests in `tests/ledger/test_labels.py` failed before.
