# Bars did not follow a device, and a failed probe entered the ledger

**Found by** an independent test of dispatch (model-run).

**How it showed.** A device that lied and hung up at once was paid at another dispatcher 3 s later. A second offence at
another dispatcher got a first bar of 60 s. And 50 new identities next door, each with a false sum for its probe, all got
entries in the ledger.

**Cause.** Bars reached the market only in reports of connected devices, and the market kept only a bar's end, on a record that
went with the device. A probe's sum is judged later than its proofs, by code that did not ask whether the call was a probe.

**Fix.** Reports carry new bars apart from devices, and they wait while there is no market. The market keeps the end and the
longest bar of its last 100,000 offenders, and grants carry the longest. A late verdict looks at the call's fate.

**Test.** `tests/dispatch/test_bars.py`.

**Cost.** One optional field each in `Report` and `Grant`, which earlier releases ignore. A new leader learns only the running
bars of connected devices, as before.
