# A closed fleet's reply went on at open devices, under another name

**Found by** a model-run tester of 0.4.1's later fixes, with real processes.

**How it showed.** A closed and an open fleet had the same weights. A stream for the closed model broke off, and its device went. The open fleet computed the retry if that named no model or gave the hash, or named the open model under a signed id.

**Cause.** [The first fix](a-closed-models-retry-ran-on-open-devices.md) went by the retry's name. The id said that a closed fleet had taken it, but that was read only for unlisted names.

**Fix.** That fact now comes first: only a closed fleet goes on with such an id, whatever the retry names. A job under such an id gets a closed home. An id of 0.4.0 lacks the fact. It counts as closed if only closed fleets serve its name, or if its name is unknown and a closed fleet has its version.
The tester also read that an open fleet's begun job could move to a closed one. It now does so only if no open one has its version, as for a new request.

**Tests.** The first four in `tests/front/fleets/test_lookalikes.py`.

**Cost and what is left.** A reply that a fleet began while closed gets 410 once no closed fleet has its version, also if that same fleet was opened.

**Signed ids of 0.4.0.** One whose retry named the open model still ran there. It can't be told from one that the open fleet began, and we had seen only two ways: to run both there, or to refuse both. But a version gives the same answer anywhere. So both now go on in the closed fleet, if that has their version.
An open fleet's reply from before the upgrade then waits while that closed fleet is away. The test is `test_so_does_one_whose_id_names_no_model`.
