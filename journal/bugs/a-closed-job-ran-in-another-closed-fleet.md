# A closed fleet's job ran in another closed fleet

**Found by** a model-run tester, at `8f7715eb`. **It is open, and no fix has been tried.**

Two closed fleets, `hr` and `lab`, have the same weights under different names. A response begins in `hr`, whose only device is then killed. The devices of `lab` finish it. A background retry that names `hr` goes there too.

`keeper_of` goes only by version and by being closed, once a job is bound. `b11a650b` did this when the coordinator of `hr` was away. Since `2d6cdbe6`, a lack of devices is enough.
The fix to try: a closed job's keeper must also have its model's name, or be its own fleet.

**Test.** `tests/open/test_names.py`, which is expected to fail.
