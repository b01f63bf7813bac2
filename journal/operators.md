# Restores, rotation and growth

**Revoked keys.** A backup cannot know of later revocations. A journal of them on each coordinator's disk would keep good
keys working, but the restore that matters follows the loss of those disks, and with several fronts nothing proves that the
journals are complete. So a restore suspends every key, and the operator names those to reinstate. A rewritten account
record drops the suspended hash, so a later revocation is final.

**Rotation.** One secret gave both names (request ids' hashes, seeds, seals, the cluster's id) and powers (passwords, check
keys, tickets). Sealing every record again under a new secret is impossible, since answers are under keys that only the
request gives. So names keep the founding secret, and powers take the current one. A rolling rotation would need every link
to accept two tokens and three rounds of restarts, so all coordinators stop once instead. The admin key is read at each use.

**Growth.** Backup and restore already moved SQLite into MongoDB, but take five steps and now suspend keys. Instead the
member that has a `store.sqlite` says so in its gate's report, and the clients' user is not made until it has copied the file.

**Port 443.** Sending every device through the front would put the fleet's traffic on one Python process, and a TLS
connection cannot be handed to a dispatcher once its path is known. So only devices that reach no other port are relayed.

**Certificates.** A second, ten-year certificate for peers would have spared reloading in mongod and its driver, but doubles
what operators handle. One certificate of 820 days is reloaded everywhere. PyMongo has no public way, so its context is reached
through a private attribute.

**The prefix table.** A random table of 1.2 million lines, on a loaded machine, took 9.5 to 10.2 s of CPU and kept 168 MB
as `ipaddress` objects and dicts. Parsed into sorted arrays it took 2.1 to 3.2 s and 27 MB, which was still too slow for every
dispatcher's restart. Kept in a file under the table's hash, it loads in 0.05 s and 12 MB. A look-up rose from 9 to 28 µs.

**Epochs after a restore.** By reading: a coordinator keeps its last map, its stand-in shows that epoch to the dispatchers while
the store starts, and they then refuse the restored leader's lower one. So a restore, and a forced start, raise the epoch to the
count of seconds since 1970.
