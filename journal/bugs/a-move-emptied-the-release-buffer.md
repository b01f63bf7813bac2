# A move emptied the release buffer

**Found by** a model-run reading of the clients' records of the main job on 60 VMs.

**How it showed.** A reader got three or four tokens at once, and then waited 3 to 4 s for each of the next few. That happened 271 times in 150 s. In each window, 10 to 33% of the slowest 1% of gaps came within twelve tokens of it.

**Cause.** A slow engine hands replies to their mirrors. The mirror has all checked tokens, and sent the reader those that it lacked at once. So the reply began again with an empty buffer, just when it had lost a pass.

**Fix.** The mirror paces the last of those tokens, as many as last for a pass and a first token's hold. A reader that is further behind gets the others at once. The replies with the most tokens in hand move first.

**Tests.** `test_a_reply_that_moves_keeps_its_buffer` and the two after it, in `tests/engine/test_pace.py`.
