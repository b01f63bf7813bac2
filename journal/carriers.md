# Carriers

A layer's dispatcher was one core, and real bytes filled it. [The manual](../docs/dispatch.md#carriers) describes the design. Its figures are still to be taken on a quiet machine.
