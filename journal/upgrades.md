# Upgrading a fleet that nobody can order about

**The problem.** Both releases called themselves 0.1.0, so pip saw nothing to upgrade. And a dispatcher told a worker of protocol 1 never to dial again, on which
that worker exits. So the first upgraded coordinator ended every old worker, although two others still took them.

Those workers can't be changed, but they do obey a time for a retry. The refusal now gives 300 s. A real worker of `2974171` then stays up, shows the
command, and is counted. At 10 s, the usual retry, 40,000 of them would have cost each dispatcher 4,000 handshakes a second.

A new worker makes its upgrade command from pip's own record of where it came from. A command from the cluster would be a stranger's, and only the worker knows
its clone and its Python. A tab reloads only once its own coordinator serves another release, or it would reload for ever in the middle of an upgrade.

Devices are counted by the market, since each dials two dispatchers and only the market knows it once.

The test of the version compares the shapes of the protocol's and the store's structs, and the frames' layouts. It cannot see a change of meaning, or of a
key's name. The folders in `tests/upgrade/` catch those.

The upgrade from `e50028a` was played once more at `12bfc6f`, on two cores, since engines' and fronts' messages had changed. The longest waits for a reply were 0.74, 0.71 and 0.52 s at
the three coordinators and 0.25 s at the workers, against 0.14 s before. All 2,534 replies were exact, and ids and credit were kept.

## 0.3.0 rolls only from 0.2.1

A model-run review of 0.2.1 estimated about 600 lines that served only older releases. Some let a front of 0.2.0 work beside a new one, and [the new way of binding ids](binding-late.md) would have had to allow for that too.
So 0.3.0 runs beside 0.2.1 alone, and an operator of an earlier release stops the cluster once, or upgrades in two steps. What any earlier release stored still opens.
