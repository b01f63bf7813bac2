# With full memory, long prompts starved running replies and short prompts

**Found by** an independent test of the engine (model-run).

**How it showed.** A stream stopped for good at token 1,053 while 87 later prompts were answered, and 17 of 26 short prompts failed.
In another run, a prompt that waited for memory made the door tell others to try again in 3,924 s.

**Causes.** A lane is chosen by unread tokens, but memory is needed for the whole conversation, so the first short prompt may need
the most. Only the long lane's head was guarded against being passed. And a lane's pace was its busy time over its fed tokens, of
which only the second faded while it stood still.

**Fix.** Long prompts yield to a short one that lacks memory, until they have been passed by four times their need. A reply under
way is passed by neither lane. A lane's standstill counts only once a prompt is fed again, and for at most 30 s.

**Test.** `tests/engine/test_full_memory.py`, which also draws chats and crowds.

**Cost.** Memory may lie unused while the first in line waits for the rest of its need.
