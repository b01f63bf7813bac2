# What a restore still gets wrong

Found by independent tests of the store and its fixes (model-run). These are open, and their tests are in `tests/open/test_restores.py`.

- **A restore under 0.2.0, after a downgrade.** That store has no mark, so the next upgrade takes it for a copy from before the
  first one, and refuses it until `last-mark` is removed. Only its raised epoch and suspended keys tell the two apart.
- **A drill in a live coordinator's own folder**, and **a coordinator that joined after a restore**, are the two cases that
  [the rule for accusing a store](a-drills-folder-stopped-the-cluster.md) gets wrong, one in each direction.
- **A later `rebind`, `volunteers --off` or [publish](a-restore-served-nothing-unseen.md) is undone.** A coordinator's folder
  carries only the bans and the epoch over into a restored store. The first two were found by reading.
