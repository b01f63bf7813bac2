# A made id's nonce gave a second chat

Found by an independent test of the front (model-run).

**How it showed.** A key with one chat ran two, if the second's id was the nonce within the first's `shoal1_` id.

**Cause.** The limits knew a request by that nonce, as if it were a client's id.

**Fix.** The id now carries a hash of the nonce. The limits know a request by that, and hash a client's id in the same way.
A separate namespace would have counted retries twice beside releases that need the bare nonce as the id.

**Test.** `test_a_nonce_as_an_id_gives_no_second_chat`.

**Cost.** None.
