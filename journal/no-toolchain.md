# Wheels and a Windows installer, built on Linux

A volunteer needed Python and a C compiler, or else computed ten times more slowly with NumPy. Most have Windows, and neither.

## Choices

| Question | Choice | What we turned down, and why |
| --- | --- | --- |
| How many wheels? | Six, on Python's stable ABI. The experts' module needed only functions in place of eight macros | One for each Python makes 24, and none fits the next Python, which is what `uv tool install` fetches |
| Which kernels? | The experts' alone | The coordinators' use Python's inner structures in their hot loops, and their speed was measured only with GCC. A coordinator that is started from such a wheel says to install from source |
| The compiler | Zig, with conda-forge's headers | `cibuildwheel` needs a Mac and a Windows machine |
| Who asks for the link? | A Tk window that the installer opens | A page of the installer could not check the answers before Python is unpacked, nor change them later |
| Start at login | The registry's `Run` key, and a keeper that starts the worker again | The scheduled task of `--install-service` shows a console. It stays for installs from source |

## What failed

- conda-forge's Python for Windows on Arm can't be installed: its libraries are missing. The headers are the same, so we take x86-64's, and make the import library from its list of names.
- conda-forge's NSIS makes only programs of 32 bits, which our Wine can't run. We want to ship what we tried, so it is Debian's.
- The first upgrade left the old worker running. A script looked for processes by their path, and `psutil` can't read that under Wine 8. Now the program has its own name, and `taskkill` ends it. That also needs no working Python.
- The uninstaller deleted the whole folder of slices, though a volunteer may keep other files there, or link it to a drive. Two readings (model-run) found that, an orphaned worker that kept its old cap, and a cap that was shown but not in force. All are mended.

## What was tried (model-run, once each)

Wine 8 needed a stand-in for `bcryptprimitives.dll`, and `WINEDLLOVERRIDES="ucrtbase=n,b;propsys=d"`. Neither is shipped. The installer has 37 MB.

| Step | Result |
| --- | --- |
| A silent install; a link typed into the window | It served the toy, and showed its credit. An empty link was refused |
| **Pause** and **Resume** | It rested, freed its slices, and served again |
| The worker was killed | It was back within 22 s |
| The installer again, over a running one | New processes, with the same identity and credit |
| A new login | It served, with no window |
| Eight replies of Granite, with this as the only worker, killed once in their midst | All eight equal the reference |
| Uninstalling | No process, program, shortcut or slice was left. The identity and receipts were |
| The Arm wheel for Linux, on Python 3.13 under QEMU, with and without `sdot` | It passed the known-answer test |

The suite installs the Linux wheel with no compiler and serves with it, and runs the keeper on Linux. It does not run Wine or the window.

**Never run:** real Windows, the installer's own pages, both wheels for macOS, and that for Windows on Arm. Wine has no adapter, so the CPU computed. Without a display the GPU's process said so. With one it ended at once, in Wine's own Direct3D. [Through Vulkan it computes](any-gpu.md#granite-with-the-windows-build-model-run-once-each).
The keeper holds 140 MB under Wine, since it imports the worker's libraries to read the choices.

## Windows keeps two ways to start at login

| To keep only | Why not |
| --- | --- |
| The keeper | 0.3.1's manual gives `--install-service` on Windows, with any options. The keeper knows four, and the tasks that exist would still need the code that removes them |
| The scheduled task | It has never run, since Wine only pretends to schedule. It shows a console, and can't follow the window's choices |

Both use the same folder by default, and so raced for it at login. Now the service has it: the keeper starts no worker while a service is installed there, or while a terminal's worker runs.
The window then says so and refuses to save, since saving would also change that worker's cap and key. We did not let it replace the service, which would silently drop options such as `--hours`.

## One user's installer ended another's worker

`taskkill` ends by name, and an administrator may end anybody's process. Its filter by user is the usual cure, but we could not have tried that under Wine. So the program's name now holds the account's.
A wrong guess: we first took that from `%USERNAME%`, which under Wine named the other user. It now comes from the system.

| Two users under Wine, once each | Before | Now |
| --- | --- | --- |
| The second installs | The first one's keeper and worker were ended | They ran on, also through an upgrade |
| The second, named `bob é`, uninstalls | Not tried | His two processes and his program were gone, and hers ran on |

The suite has no Wine, so no test guards this.

## A `ca.pem` holds for one link

Nothing tells whether a volunteer put the file there for the old link or for the one that is about to be pasted. Deleting it might lose the right one. So it is renamed after the old link's host, the window says so, and it comes back with that link.
