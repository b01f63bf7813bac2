# Two overlapping refusals left an id bound

**Found by** an independent test of the core (model-run).

**How it showed.** Twenty ids were each sent to two fronts at once, and both attempts got 429 at an engine's door. Six stayed bound, and so would get 410 after a publish. Now none does.

**Cause.** A retry marked the binding before any engine was asked, and nobody freed a marked one.

**Fix.** A binding lists the attempts that may have run it. Each that is refused before any token takes itself off, and the last makes the binding void. A list, unlike a count, bears a write that is repeated.

Any doubt leaves the id bound: an attempt that hung up or whose front died, more than 16 attempts, or a retry across releases. An earlier release does not read the list, so its bindings and its retries still get the lasting mark.
For the same reason, lines in `<dir>/unsaved/unwanted` now have a form that it passes over.

**Tests.** `tests/front/ids/test_binding.py`, since [a refusal no longer binds](../binding-late.md).

**Cost.** A binding gains a field. A read and a write for each of an id's first 16 retries without a checkpoint, where only the first had them, and as much for a refused one.
