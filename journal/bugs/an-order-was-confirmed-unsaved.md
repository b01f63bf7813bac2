# A ban was confirmed though no folder had saved it

**Found by.** a review of the project's own documents (model-run).

**How it showed.** With every steward down, or unable to write, a ban, a rebind or `volunteers --off` succeeded, and a restore undid it.

**Cause.** Only stewards saved orders. The command waited two seconds for them, and then reported success anyway.

**Fix.** The front or the command first notes the order in its own folder, and fails if it can't. A steward gives such notes to a restored store, and removes each once it has saved what the store says since.

**Not chosen.** A lasting note, as for deleted jobs, would bring back a ban that was lifted at another coordinator. Failing while no steward runs would hold a ban up for no need.

**Cost.** On a full disk these orders take effect but get 503. Another coordinator can confirm them.

**Tests.** `tests/store/test_orders.py`.
