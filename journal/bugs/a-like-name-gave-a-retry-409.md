# A new name like the old one gave a retry 409

**Found by** a model-run tester, with several fleets. **It is open, and no fix has been tried.**

After a rename from `granite` to `ibm/granite`, an identical retry gets 409. From `hr` to `people` it gets its answer.

**Cause.** The same body now resolves to the new name, as its short form. `_same_request` and `origin_of` take that for another model.

**The fix to try.** Accept a retry whose body names the model as its id does, or whose fleet has that among its former names.

**Test.** `tests/open/test_names.py`, which is expected to fail.
