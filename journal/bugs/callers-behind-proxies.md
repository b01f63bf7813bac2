# Callers behind proxies escaped bans and keys

**Addresses.** A hop such as `192.0.2.7:50123` could not be read, so its caller counted as the proxy, and no ban found it. One parser now reads ports, brackets, zones and mapped addresses.
A hop that is still unreadable could be refused always, which would shut out every caller of a proxy that writes `unknown`. It counts as one unknown caller instead, who is under every ban of an address.
The parser first searched a hop of `Forwarded` for `for=`, and so found one inside its quoted `host`, which the caller chooses. It now reads the hop whole.
`2001:db8::7:443` is an address, and also `2001:db8::7` with a port, so a caller who chose a short port escaped a ban of that one. Nothing tells which is meant, so a ban of either counts.

**Keys.** A coordinator on loopback guessed that it was private, and looked for proxies by their headers. A tunnel adds none, and its request equals a local one byte for byte.
No better guess exists, so keys are on by default. Only a plain `shoal up` turns them off, and it [still refuses](publishing-without-the-admin-key.md) what a proxy says it has forwarded.
