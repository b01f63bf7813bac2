# A revoked key let another site's page read a private cluster

**Found by** a model-run tester of 0.4.0. With a key that got 401 for chats, a page read the status, credit and metrics of a `shoal up`.

**Cause.** The exemption for callers with a key checked only its seal, which never changes. Routes that need no key never looked it up.

**Fix.** A request that only its key lets in has that key looked up first, on any route. The page may still read the 401.

**Test.** `test_a_revoked_key_opens_nothing_to_another_site`.
