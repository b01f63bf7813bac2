# A request with `prefix` got another request's answer

Found by the developers.

**How it showed.** Under a used id, the same messages with `prefix` got the stored answer. Under a new id they get 400.

**Cause.** An id's hash does not cover that field. Adding it there was tried, and gave 409 to the retries of ids that 0.2.0 had bound.

**Fix.** No release that reads the field has ever bound such a request. So it gets 409, unless its id is of a release that passed over the field.

**Test.** `tests/front/ids/test_every_field.py` varies every field of a chat, a message and a completion, and fails if the parser gains one that it lacks.

**Cost.** None.
