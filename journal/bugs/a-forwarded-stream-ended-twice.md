# A forwarded stream ended twice

**Found by** the black-box run with fleets (model-run), while [the machine's host withheld its cores](a-host-stopped-the-black-box-check.md).

**How it showed.** A client got the far fleet's 504, and then a second one from the front that it had called, 0.1 s later.

**Cause.** A front that forwards a stream did not know that the stream had ended until its connection did. So its own deadline, or a lost connection, added an error after the last event. That could also follow a whole reply.

**Fix.** It sends no error once the last event that it relayed is an ending, in any of the three APIs. It now also notes a relayed event that has no name and comes alone.

**Test.** `tests/front/fleets/test_last_events.py`. All six cases fail without the fix. No tester has tried the fix.
