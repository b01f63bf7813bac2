# A slow spell that was over refused requests for ever

**Found by** a model-run tester, in 0.4.0. 0.3.1 had it too.

**How it showed.** A minute after a slow spell, 740 of 1,231 requests for one token got 429 from a healthy fleet.

**Cause.** The guard used the median of the last 32 decodes, however old. Such requests add none.

**Fix.** For the guard, a decode expires after 3 s, or four decodes. It does not while more than eight replies are under way, since replies that all stand still are no sign of room.
Pacing keeps its old samples. By reading, a pass's time of 0 in a stall would empty the release buffers when they are most needed.

**Tests.** `test_a_slow_spell_is_forgotten_though_no_later_request_has_a_reply_to_time`. In the tester's case, none of 275 requests was now refused.

**Cost.** None known.
