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

**Never run:** real Windows, the installer's own pages, both wheels for macOS, and that for Windows on Arm. Wine has no adapter, so the CPU computed. Without a display the GPU's process said so. With one it ended at once, which we did not trace.
The keeper holds 140 MB under Wine, since it imports the worker's libraries to read the choices.
