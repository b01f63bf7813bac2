# A closed fleet's job ran in another closed fleet

**Found by** a model-run tester, at `8f7715eb`.

Two closed fleets, `hr` and `lab`, have the same weights under different names. A response begins in `hr`, whose only device is then killed. The devices of `lab` finish it. A background retry that names `hr` goes there too.

`keeper_of` goes only by version and by being closed, once a job is bound. `b11a650b` did this when the coordinator of `hr` was away. Since `2d6cdbe6`, a lack of devices is enough.
A plain retry had the same fault, if it named no model or gave the hash: its id said only that some closed fleet had begun it.

**Fix.** An id now says which closed fleet that was, in its record or as a tag at its end. That gives it a home, as a job has. One function, `to_finish`, says for both who may go on: that fleet, or a closed one with its model's name. A job under such an id takes the id's home.
To go by the name alone, as first proposed, would have needed no new fact. But a renamed fleet could then not finish its own replies.

**Tests.** The two with `closed_one` and `test_so_does_one_that_is_retried_as_a_job` in `tests/front/fleets/test_lookalikes.py`.

**Cost.** A closed fleet's signed id is six characters longer. Its begun job waits, though another closed fleet has the weights.

**What is left.** A signed id of 0.4.0 names neither a model nor a fleet. If its retry names the other closed model, or none, that one's devices can finish it (`tests/open/test_names.py`). The same id and retry could have begun there, so the only safe rule would refuse identical retries too. A checkpoint names its engine, but a young reply has none.
