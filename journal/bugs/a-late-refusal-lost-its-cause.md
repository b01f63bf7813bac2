# A whole reply that was refused after 45 s lost its cause

Found by a model-run tester of 0.4.0.

**How it showed.** Its status 200 had been sent, so its body broke off. The SDKs took that for a lost connection, sent the request twice more, and raised an error without the cause.

**Cause.** Each try had a new id, and so began again.

**Fix.** The reply is left for the next request with that body to adopt, as after a hang-up. That one goes on from the refused token, and so gets the 422 with its status.

**Cost.** A deadline still holds for each try, and not for all of an SDK's together. They also repeat a 504 that comes with its status.

**Other ways, and wrong guesses.** Ending the body cleanly would give the SDKs a reply without choices, and no error at all.

**Tests.** `test_after_a_late_refusal_the_same_body_goes_on_from_there_and_gets_its_status`.
