# A `store_uri` on loopback led to plain text elsewhere

**Found by** reading the check that makes a remote `store_uri` say whether it uses TLS.

**How it showed.** With `mongodb://127.0.0.1/`, and a replica set that listed its member under another address, the store went to that address unencrypted. The URI's hosts are only seeds, and the driver dials what the set lists.

| Option | Result |
| --- | --- |
| Every URI must say `tls=true` or `tls=false` | The simplest. But it stops everybody whose store really is local, and they gain nothing |
| Refuse only a remote primary | The mistake would show at the first failover, as an outage |
| **Refuse if the primary lists any remote member** | Chosen. It is the driver's `server_selector`, which runs before a command or a login is sent |

**Cost.** A set that lists this machine by its host name needs `tls=false`. Whoever adds a remote member to a local set must first give the URI one of the two options, or the store is refused, with that advice, until then.
`directConnection=true` dials only the seed, and is not checked.

**Tests.** One in `tests/store/test_replacing.py` failed without the fix. A real `shoal up`, in a network namespace with a second address, wrote to that address before the fix, and nothing after it.
