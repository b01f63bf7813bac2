# A service made a new identity

**Found by** a model-run test that moved a worker's drive away, and then ran the service's command.

**How it showed.** The worker made a new key under the empty mount point, downloaded slices there, and earned for an id that its volunteer had never seen. Once the drive was mounted, it hid that key.

**Cause.** A folder without an identity always counted as a first start.

**Fix.** `--install-service` puts `--identity ID` in the service's command. The worker then waits until the folder has that identity, and writes nothing meanwhile. launchd's log moved out of that folder too.

Services of 0.3.1 have no such option, and an upgrade does not rewrite them. But every install made the identity first. So a worker also waits if the installed service's file names its folder.
That covers a start by hand too, and a second `--install-service` is refused while the folder is away.

**Rejected.**

| Option | Why not |
| --- | --- |
| systemd's `RequiresMountsFor` | The other two systems lack it, and it knows only of mounts that systemd has units for |
| Exiting, for the manager to start it again | Windows gives up after 255 tries, and each try costs a minute |
| Telling a service by its environment | Each manager has other signs, and terminals inherit systemd's |
| Making an identity only where the folder's parent exists | The empty mount point is that parent |

**What is left.** If 0.3.1 has already made a second identity under the mount point, its service can't know which is meant. Installing it again, with the drive mounted, settles that.

**Test.** `test_a_service_waits_for_its_drive_and_makes_no_identity`, in `tests/worker/test_service.py`. No real manager ran it.

**Cost.** Whoever deletes the folder on purpose must remove the service before beginning again. The message says so.
