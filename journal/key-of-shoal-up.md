# The key of `shoal up`

## The problem

`shoal up` needed no key, since it listens on loopback. But `ssh -R` and most tunnels bring a stranger's bytes to loopback unchanged.
Through one, a model-run test read and deleted the owner's files, and chatted. A worker in another network namespace also joined, and computed the owner's chats, so it saw their hidden states.
The manual only warned of this. Its advice, `api_keys = true`, would not have stopped that worker, since devices never needed a key.

[Two earlier fixes](bugs/publishing-without-the-admin-key.md) went by proxies' headers. A tunnel's request equals a local one byte for byte, so only a secret tells them apart.

## The options

None was timed, since none touches a token's path. A device pays one HMAC for each connection.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What is the key? | It derives from the cluster's secret, and `cluster.key` is a copy. So it survives a restore and a lost coordinator's folder, and `shoal rotate secret` replaces it | A random file that coordinators read: one more file to lose, and to copy for the trial of a restore. An account's key: it needs the store, a restore suspends it, and dispatchers know no accounts |
| Whose requests are they? | The account that keyless callers had. An old folder's ids, jobs and files then stay where they are | A new account. Records are sealed under their account's name, so they could not simply move, and an old id would get a second answer |
| How do local commands find it? | The supervisor gives it out on an abstract Unix socket that is named after its URL, and only to its own user and root. The origin already gave its key for publishing so | Jupyter's files in the home folder. They outlive a killed server, and reach other network namespaces, so the key would go to whatever has that port next. Looking in `./.shoal`: it fails with `--dir`, and says nothing of who has the port |
| How does a device show it? | An HMAC of its signature, which covers the challenge and the dispatcher's URL | The key itself in the hello. A worker dials whatever a directory lists, so it would give the key away |
| How does a page get it? | In the link's fragment, which browsers send to nobody | Jupyter's `?token=`, which reaches proxies' logs. A cookie, which goes to every port of the host |
| When is it on? | Always, unless `api_keys=false` or `private=false` | Only without `listen`, `front_url` and `api_keys`, as the old default was. Those are set by just the people whom strangers can reach |

## What the first design missed

- `localhost` is two addresses. With a cluster on 127.0.0.1, `ssh -L` can still take the same port of ::1. So `shoal chat` dials 127.0.0.1 once it has found a key.
- An open `shoal chat` can outlive its cluster. It asks the socket again before each attempt, and sends nothing if the answer differs.
- Anybody can make a link. If a link's key always won, a stranger could wipe a member's API key from the chat page. If it never won, the second `shoal up` on port 8600 would not work. So it replaces only a key that the cluster refuses.
- The origin's socket answered every user of the machine, so any of them could publish. It now checks the caller too.

## What it costs

- A client that gave a made-up key needs the real one. Workers of 0.3.1 can't prove a key, so they join `shoal up` only with `private=false`.
- Whoever reaches the port can still read the status, the credit and the slices. At first any site's page could too, [which was a step back](bugs/the-key-let-other-sites-in.md).
- One key both chats and lends, so it is only for people who may see the chats. Others get an account.
- Most cluster tests call without a key, so their harness turns keys off. `tests/cluster/test_up_key.py` and `tests/browser/test_linked_key.py` run the default.
