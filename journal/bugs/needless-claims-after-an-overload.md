# Needless claims after an overload

**Found by** a model-run tester of credit, by reading, after `credit_after_uplink_overload` had shown 22 to 26 MB of claims.

**How it showed.** For minutes after an overload, claims filled devices' uplinks, and idle replies were up to three times as slow.

**Cause.** A sum whose proofs had not come in 20 s was handed back, even if a bundle still waited for it. The dispatcher then judged and paid it anyway, and the device claimed it too, over the uplink that the proofs were waiting for.

**Fix.** Such a sum is handed back only if its device is leaving, or if some bundle lacks a holder. One that no bundle wants any more is handed back as before.
A second fate, to call the claim off, was rejected: workers have forgotten the call's id by then.

**Test.** `tests/promises/test_credited.py`.

**Cost.** A device keeps those receipts until the proofs have come.
