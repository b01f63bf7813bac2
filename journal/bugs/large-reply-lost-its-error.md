# A large reply that met its deadline lost its error

**Found by** the black-box check in CI, as a chance failure of `greed: answered`.

**How it showed.** A whole reply of 128 choices with scores was being sent when its deadline came. The client got 7 MB of JSON and
then the connection's end, without the documented last line `error: {…}`.

**Cause.** The front wrote the error and closed the connection, which sends what is buffered first. Then it ended the response as it ends any other.
That failed on the closing connection, and the failure was taken for a client that had gone, so the buffer was dropped. The error
arrived only if the reader had kept up.

**Fix.** A reply that broke off waits for its connection to end. A reader that takes nothing is still dropped after 30 s.

**Test.** `tests/front/requests/test_broken_off.py`, with and without TLS.

**Cost.** Such a reply's unread bytes stay for up to 30 s, as any other's do.
