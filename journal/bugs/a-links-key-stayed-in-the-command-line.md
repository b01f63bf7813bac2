# A link's key stayed in a worker's command line

**Found by** a model-run tester of 0.4.0.

**How it showed.** `ps` showed every user of the machine the link that a worker was started with, for as long as it ran.

**Fix.** Before any command loads, `shoal` looks for `#key=` in its words. If it finds one, it replaces itself with the same command without the key, and hands the whole words over in the environment, which only its own user can read. Its children don't inherit them. A worker also drops a full stop or a bracket after the key, as the pages do.

**Options that lost.** Starting anew once the key is in the folder leaves it in view while the worker waits for a drive or for an answer. `setproctitle` is a compiled library for every volunteer, and is no sooner.

**Cost and what is left.** Python starts twice, and the process is then called `python`. The key is in view during the first start, which no program can prevent, and stays in the shell's history and in a parent such as `sudo`. Writing it into `cluster.key` avoids all of these.

**Test.** `test_no_links_key_stays_in_a_workers_command_line`.
