# A front kept finished chats

**Found by** an independent test under load (model-run). A front grew to 5.7 GB, stood still for 31 s, and ended a deadline of 5 s after 37 s.

**Cause.** A front collects its oldest objects only after its heap has grown by over 20 million. A request that is open among many others becomes old, so any cycle that it ended in was as good as kept.

The report named one cycle. To find the others, requests were ended in every way with the collector off, and the garbage was split into its strongly connected components.

| Cycle | On which path | Fix |
| --- | --- | --- |
| The closures of a booked ending named each other | Every request that left the line | A class |
| The step of `patience` named itself | Every body, call to the store and closed stream | A class |
| The splitter held its own bound methods | Every choice | Its states are plain functions |
| An error, its traceback, and the frames that held the error | A stream's deadline or failure; each further choice that failed; a store that was away | `drop_locals`, where the error has been dealt with |
| Python 3.11's task group keeps its cancellation in a frame | Every hang-up and deadline | The same |
| aiohttp's keep-alive timer has the connection in its context | Every TLS connection that was kept alive | A lost connection lets go of aiohttp's protocol |

So mending the first alone would have left every hang-up and failed stream in memory. Only a real cluster showed the last, since the scripted fronts have no TLS.

**Afterwards.** With 1,500 streams open at once over TLS, a front had 207, 205, 206, 207, 209 and 209 MiB after six rounds: 0.8 KiB more for each chat, as with ten open. The fixes were not measured apart.

**Other roles.** On a real coordinator, two rounds of 60 mixed requests, each retried, and a loss of all workers left no garbage in the engine, dispatcher, origin or steward.
What grew in the engine was its cache of idle sequences, which has a budget. Failover between coordinators was not probed.

**Not chosen: more full collections.** They would bound any cycle, but a herd's arrival would start them, just when the heap is largest and deadlines are near. That was not measured.

**Left.** aiohttp leaves a small cycle of its own for a 404 and for a request that it can't parse or that breaks off. None holds a chat.

**Tests.** `tests/front/requests/test_garbage.py`, all 32 cases of which fail on 0.2.1, and `test_a_closed_connection_is_freed_without_a_collection`.
