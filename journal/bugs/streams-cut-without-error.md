# Healthy streams were cut, or hung

**Found by** independent tests of the API, the engine and clients' records (model-run).

| How it showed | Cause | Fix |
| --- | --- | --- |
| The retry of a long stream with `n` was dropped every time | All that the engine had went to the socket at once, past the 4 MiB for unread events | Pieces wait in the transcript while the reader is full. Only one that then takes nothing for 10 s is dropped |
| A drain cut a reply that was still being read | It counted as open only until its last token | The drain also waits for those that are closing |
| A reader that paused for 60 s was reset | The kernel's limit for strangers stayed on its connection | It is lifted while a reply is sent |
| The retry of a reply that outgrew memory hung | Its length was checked only when a token came | It is checked at the start too |
| One remote engine's crash ended waiting prompts as "cut off" | The time since the chat began counted as the time of the cut | The cut must have lasted, and a prompt that an engine has goes on while its coordinator is otherwise well |
| Clients gave up on a waiting stream of `/v1/responses` | It had only comments | It has an event that changes nothing, every 30 s |
| A takeover skipped a mirror where the chat had once run | Engines that it had left were passed over for good | A token clears that list |

**Tests.** In `tests/front/requests/test_streams.py`, and `test_the_retry_of_a_reply_that_outgrew_memory_fails_alike`. The older test of a reader that
never reads now shortens the 10 s.

**Cost.** A slow reader can hold its reply until its deadline. One that vanishes without a word is noticed later: at 4 MiB, at the deadline, or when TCP gives up.
