# Making the docs a manual

The pages had grown to 24,000 words, and an operator met equations, microbenchmarks and history on the way to a command. Rewording
gave little, since most sentences held a limit or a format. So text moved to where its reader is: equations and rules to the
docstrings of the code that implements them, and each timing to its benchmark's docstring. The reference tables of the API,
the settings and the protocol stayed, and they keep the manual above the aim of half its length.

`tests/test_docs.py` follows every link and anchor, and looks up each file, benchmark, command and option that a page names.
Holding each "never" against the code found one that was false: check keys do leave a coordinator, for its peers.

## Rewriting it for 0.3.0

The pages grew again, and were kept short by dropping grammar. A model-run review could not decode lines such as "a ban that no remaining coordinator was fit to save".
This time we cut detail instead. Sentences say what happens, why, and what to do, and tuning figures stay in each `rules.py`. Settings, secrets and upgrading got pages of their own.

Plain sentences take more words, so the users' pages shrank only from 17,100 words to 15,300. The changelog went from 7,900 to 3,000, since its bug fixes [have their own pages](bugs/README.md).

Comparing the pages with the code found two mistakes. The upgrade steps did not say that replies with tools or schemas have changed.
And the store's page said that every request leaves a record for good, which is now true only of those with an id from the client.

## An outside reading

This reading was model-run. A model that had seen neither the code nor the journal wrote three questions for each of 27 pages, from their titles alone. It then read each page once, and ran nothing.
It left out the pages on performance and on tools.

| | Wholly answered | In part | Not at all |
| --- | --- | --- | --- |
| Its 81 questions | 56 | 20 | 5 |
| Eight set tasks, such as finding a liar | 5 | 3 | 0 |

It listed 17 contradictions, some only apparent, and phrases that it could not decode on 25 of the 27 pages. Most of those were table cells with several figures, or words with two meanings, such as "line", "store" and "unit".
The worst gap was the loss of two store members, whose steps it had to gather from four places. They now stand together.

Another model then edited the pages against the code. The edited pages have had no second reading. Some questions can't be answered, since nothing was measured, such as a device's use of power.

**A late error behind a herd's handshakes stays a limit, and not a bug.** No server can read a deadline before the handshake, and some herd outruns any server.
How large that herd must be does depend on Shoal: its fronts open far fewer connections than [the cryptography would allow](handshakes.md). So the API's page now gives the measured rate.

## Names

Fifty-odd class names each meant two to four things. The glossary's word stayed with the class that it describes, and the others
took a longer name. Where a class's name is its tag on the wire, the other one gave way. `Rules` is still in three packages and `Link`
in three modules, with one meaning each.

## What running the old benchmarks found

`retry_crowd` starves one store member while another is dead. The new watch for a stopped `mongod` sampled only its state, saw
it stopped ten times in a row, and killed the store's last majority. The watch now counts a look only while the process makes no progress.

## Figures of 0.1.0 that left the pages

The longest waits in `faults.toml`, with seeds 181 to 185, on AMD EPYC VMs of 8 cores:

| One coordinator of three is | Chats on the other fronts pause | Chats on its own front pause | No new request is accepted for |
| --- | --- | --- | --- |
| Killed | 0.8 to 1.5 s | 0.9 to 3.4 s | 0.2 to 2.3 s |
| Killed, and returns with an empty disk | 0.6 to 1.7 s | 1.0 to 5.6 s | 0.2 to 2.2 s |
| Frozen, or cut off | 1.4 to 1.9 s | 6.8 to 8.8 s | 0.4 to 3.3 s |

With all three killed and the last one down for 20 s, new requests waited 25 s and open chats 39 s.

Granite under `shoal up` on 8 cores gave 40, 54 and 56 tokens a second to one chat, and 363, 385 and 405 to 32. In the same turns,
bfloat16 `transformers` 5.27 gave 26, 28 and 30, and 260, 250 and 273. Pinned cores saved about 15% of the dispatchers' and engines' CPU.
A day's runs in the ledger came to about 330 MB at 40,000 devices.
