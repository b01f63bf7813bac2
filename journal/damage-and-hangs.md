# Damaged files and hung roles

**The problem.** Four kilobytes of zeros in a mapped trunk file gave ten wrong replies of ten, with `/readyz` passing. A
bad check key, or a short file at an engine's start, wedged a role for good, because each loaded once, when the map changed.
A stopped process was never restarted.

## Verified bytes

| Option | Why not, or why |
| --- | --- |
| Keep the mapping, and restart engines when the origin finds damage | Tokens, KV and stored answers made before the finding are wrong |
| One sealed `memfd` for all engines of a machine | Keeps one copy, but is Linux only, and needs a process to own it and pass it on |
| **Read into private memory, and hash that** | Chosen. It costs one trunk for each engine, which `engines` and `engine_threads` trade off |

A reader that meets damage changes the file's ctime, and the origin, which trusts a file by inode, size and ctime, hashes it
again. That needs no message, and cannot remove a good copy that arrived meanwhile. The origin used mtime before, which a
copy can preserve. A key file's checksum did not say whose keys they were, so it became a seal over the slice's hash, under
the check secret. That also makes a rotation remake the keys.

One wrong guess: a publish that had committed only waited for copies. When the test damaged the files again during the
repair, it waited for ever. It now sends again when its coordinator reports the version lost.

## Hung or busy

A timeout on the pulse alone must be either too long for a stopped process or too short for a loaded machine. So a silent
process is also looked at: one that uses CPU, waits for a core or waits for the disk gets 120 s, and any other 5 s. Looks
are counted and not timed, so that pausing a whole coordinator kills nothing. A thread that hangs beside a live event loop
is not noticed.

A hung steward's front could have refused requests once its link fell silent. But a paused machine wakes with open links and
an old map. So the steward stamps each reading of the store, and with a stamp older than 4 s the front reads the store itself.
