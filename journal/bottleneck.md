# A status that names the cause

## The problem

The summary compared work with a capacity that dispatchers estimate, and looked at layers' times first. Both misled. A stuck row is never
timed, so with a slice missing it blamed another layer. A busy engine makes every layer look slow. And the table's "890% of capacity"
was the demand that a price assumes, which nobody had measured.

## The choice

Only measured shares are shown, each of one thing: a layer's uplinks, a dispatcher's core, an engine's cores. Facts that need no threshold
come first: a chat that waits for a slice, or for memory. Then the fullest share, and only then the layers. The table gives measured pieces a second.

Splitting a token's time into parts, as the bench does, was considered and not built: a frame that waits for a busy process counts as the network's there.

`tests/front/status/test_bottlenecks.py` makes each of seven causes in a real cluster. Its first busy engine, a wide toy with 32 chats, was not
one: the engine was 34% busy, and the status rightly did not blame it. Attention over prompts of 50,000 tokens is.

## What it can't see

A device that serves many layers counts in full at each, so under `shoal up` the uplinks' share is too low, and busy workers
show as "speed and distance". An engine with several threads whose event loop alone is full shows as partly idle. A busy front has no line.
