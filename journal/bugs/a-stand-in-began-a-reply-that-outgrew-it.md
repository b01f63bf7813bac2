# A stand-in began a reply that outgrew it

**Found by** reading, during the first fixes of fleets for 0.4.1, and then shown with scripted engines.

**How it showed.** A stand-in with another version and a shorter context began a background response of the default length, which failed once its reply filled that context.

**Cause.** Beginning binds the id to the stand-in's version, so the job's own fleet could not go on with it.

**Fix.** Such a stand-in leaves a response without a limit on its tokens to its home. It still runs those that say their length, and the lines of batches, which are bound to nothing.

**Test.** `test_a_stand_in_binds_no_job_to_another_version_that_it_may_outgrow` in `tests/front/fleets/test_later_changes.py`.

**Cost and what is left.** Such responses wait through the outage, though most would have fitted. The comparison is by the cards, and [a card can shrink](a-stand-in-trusted-a-shrunken-card.md).
