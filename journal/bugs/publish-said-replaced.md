# A publish said that it was replaced, though nobody else published

**Found by** an independent test of the operator's tools (model-run).

**How it showed.** With three coordinators and somebody reading `/v1/status`, 3 of 12 runs of `shoal model publish` ended with
"version OLD was published in the meantime", naming the previous version. The new one went on to serve.

**Cause.** The publisher asks the fronts in turn, and each keeps a status for 0.25 s. So an older status could follow a newer one,
and the publisher took the step back for a rival's publish.

**Fix.** A rival is believed once the same front names another version twice, with no answer for the publisher's own version in
between. The second question is put over a second after the first answer, so that front has asked the leader anew.
A count of publishes in the status would order the answers too, but coordinators of 0.2.0 do not send one.

**Test.** `test_an_older_status_after_a_newer_one_is_not_taken_for_another_publish` in `tests/origin/test_publishing.py` scripts
the answers, and failed with that message before the fix. The test after it holds that a real rival is still named.

**Cost.** A publisher that really was replaced hears so a second or two later. No format or protocol changes.
