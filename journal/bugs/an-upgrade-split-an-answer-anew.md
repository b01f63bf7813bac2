# An upgrade split a stored answer anew

**Found by** an independent test of tools (model-run), after revision 6. An answer that 0.3.0 had stored came back with other thinking, content or calls.

**Cause.** An answer is stored as text and split when it is read. Revision 6 changed the rules for all answers.

**Fix.** An answer says which revision made it, and is split by that one's rules. An older one is known by its binding.

**Test.** `tests/front/ids/test_stored_splits.py`. On 100,000 random texts, whole and in pieces, the splitter gave exactly what the code of revisions 5 and 6 gave. Those two differed on 15,701.

**What is left.** A job has no binding. If revision 6, which was never released, finished it with no words among its calls, its stream is replayed by the rules of 5. Its final object is stored whole.
