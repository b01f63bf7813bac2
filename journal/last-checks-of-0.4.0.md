# The last checks of 0.4.0

These checks were model-run, by models that had written none of Shoal and mended none of it. Each ran on eight cores of one busy machine, with toy models. They were [repeated after the last fixes](#after-the-last-fixes).
No reply was wrong, no id got a second answer, and no credit, job or file was lost. One batch [was late](#runs), and one target was missed in some runs: [the time after the loss of the primary's region](#the-primarys-region).

## The promises

Two judges read what clients and devices recorded. One is [the black-box check](../checks/README.md). The other is [the separate rig](checks-of-0.3.0.md), which is not in the repository.
Cases are summed over the first table of runs below, and none broke. A dash means that this judge has no such rule.

| Promise | Stands in | The check's cases | The rig's |
| --- | --- | --- | --- |
| A completed reply equals the reference, also after carriers, porters and trunks were killed or frozen | [README](../README.md#the-five-promises), [dispatch](../docs/dispatch.md#carriers), [trunk](../docs/trunk.md#wide-trunks) | 6,940 | 2,994 |
| So does a reply of the Messages API | [Messages](../docs/messages.md) | – | 431 |
| A request ends before its deadline | README | 11,618 | 4,846 |
| A retry never gets a second answer | README | 3,138 retries | 1,043 ids |
| No result of an ended lease is used | README | 3,757 | 77 |
| A lie, or another version's result, is refused | README, [protocol](../docs/protocol.md) | 685 | 52 |
| Each right result is credited once, also by a claim | README | 716,791 results | 12 devices' totals |
| Confirmed credit survives any crash | README | 86,452 readings | Every reading of the ledger |
| Without a holder, requests wait or are refused | README | 454 | 16 |
| An accepted job outlives every fault, ends once, and is exact | [Jobs](../docs/jobs.md) | 174 jobs | 383 jobs |
| An account pays what its replies show, once for each id | [API](../docs/api.md#keys) | 10 accounts | 20 accounts, 16 of them to the token |
| A named model never gets another. Work may be claimed at any fleet | [Fleets](../docs/fleets.md) | 1,463 replies; 566 claims | [Below](#two-models-and-three-regions) |
| A closed request never reaches an open fleet | The same | – | The same |
| An upgrade keeps all jobs, files, ids, charges and credit, and old workers go on | [Upgrading](../docs/upgrading.md) | – | [Below](#upgrades-from-031) |

Both also judge errors' causes, keys, limits and recovery. Not checked here: real checkpoints, GPUs, browsers, herds, restores, going back, and more than one machine.

## Runs

Each ran once. The seeds from 14000 on are new. Seeds 18 and 68 are the suite's, and the three from 9000 [had failed before](#three-earlier-failures).

| Seed | Code | Judge, and faults | Completed replies | Verdict |
| --- | --- | --- | --- | --- |
| 14111 | `13e6a516` | The rig: 25 faults and 5 publishes in 300 s, with carriers and porters | 1,836 | Passed, after two of [its rules were mended](#what-the-rig-needed) |
| 14200 | `a6c7e819` | The rig: 23 faults and 3 publishes in 210 s, the same | 1,589 | Passed |
| 14204 | The same | The check: `all`, with jobs and compact proofs | 1,174 | Nothing broke, but in 130 s no role was hung, so that rule was idle |
| 14205 | The same | `carriers`, with compact proofs and the multi-token module | 795 | Passed |
| 14206 | The same | `trunks`, with compact proofs | 835 | Passed |
| 14207 | The same | `nodes`, with jobs and `--fleets both` | 771 | Passed |
| 14208 | The same | `harms` | 832 | Passed, with nine hung roles |
| 68; 18 | The same | `fronts` with jobs; `nodes` with jobs and fleets | 486; 384 | Passed |
| 9201 | `13e6a516` | `carriers`, with jobs, crowds and the multi-token module | 559 | Passed |
| 9301; 9502 | `fee73cb8` | `carriers`; `trunks` with carriers and porters | 638; 466 | Passed |

**One more run failed,** and is not in the sums: seed 14211 at `af349b13`, with `nodes` and jobs, on cores that an upgrade shared. Its 639 replies were exact, but one batch of 14 left jobs broke `jobs: unwatched`, which allows 20 s after the last fault.
It completed after 44 s. The two lines that ended last had waited 17 s behind chats, were decoded for 18 s, and waited 8 s for a slice in the drought and the last freeze. So it did run unwatched, but slowly: a full fleet gives batches one token in 50. Processes said 25 times that they were starved. The run was not repeated.

### What the rig needed

It now speaks Messages, strikes carriers and porters, and judges charges. Ten accounts try each id at several fronts, with hang-ups and short deadlines, and then finish it. One of them leaves only jobs, and one only batches.
An id must cost its reply's tokens, less those shown as cached. Where an id never finished, or showed no cached tokens, its account has only bounds. The rig noticed all 52 falsifications of a record, among them one token charged too many or too few.

Two of its rules raised alarms, and both were out of step with the manual:

- **Tickets overlapped, and devices seemed to have 4 to 12 credits too many.** A probe may now have the next call's numbers, and the rig knew a ticket only by those. In the honest devices' records, one side of every overlap was a probe. It now knows a ticket by its authenticator too, and wants no overlap among paid ones.
- **A request with a deadline of 1 s got 503,** a second after the store's primary was killed. The rule wanted only a pause, but the election takes 2.2 s. It now lets that one error pass for deadlines of up to 3 s, which is laxer.

## Three earlier failures

They had been put down to starved cores. A pass on eight cores proves little, so each was also played on too few, at `fee73cb8`. The first records are gone, so this shows that starvation suffices, and how.

| Seed | Cores | What came back | Its trace |
| --- | --- | --- | --- |
| 9201 | Eight, shared with a second run | Five batches never ended, as before | The fleet completed only 23 replies, nearly all in its last 12 s. Batch work goes behind chats, and just one line had completed when the devices left. The batches stayed open, as promised without holders. Fronts also took over 15 s to start after all were killed, which broke the rules on time and causes |
| 9301 | Two | "No dispatcher gave the creditor any work", as before | Each first device had run for 0.4 to 0.5 s, and had waited 27 to 30 s for a core. Importing its code takes 1.1 s, so it never dialled. The run's last freeze took the rest of the driver's wait |
| 9502 | Three | Keys took up to 4.1 s to look up with no fault of the store. The first run's 503 needs 5.4 s, which was not reached | In a spell of greed, that front ran for 0.1 s of each second, and waited 0.9 s for a core. MongoDB logged no slow query of records meanwhile. One device also took a minute to restart, frozen for half of it, which broke `mends: slices` |

No reply was wrong in those runs either. A wrong guess about 9502: that a revoked key's requests are paced with their address's strangers. They are, but only after the look-up, which delays a 401 and gives no 503.

## Upgrades from 0.3.1

A cluster of `bd8e9b3f`, with TLS and keys, was upgraded as [the manual](../docs/upgrading.md#upgrading) says, but for the installation: both releases were already there.
It had finished, cancelled, deleted, queued and running jobs, a running batch of 60 lines, files, stored answers, broken-off replies and a revoked key. Its three workers of 0.3.1 held back 2% of their results, so as to have unpaid receipts, and were never stopped.
The outage is the longest time between two replies of a client that retried every 0.1 s. Two or three clusters shared the cores.

| Store | Code | Outage, s | Of that, the command | Receipts claimed afterwards |
| --- | --- | --- | --- | --- |
| SQLite | `13e6a516` | 7.5 | 1.5 | 25 |
| SQLite | `a6c7e819` | 7.8 | 1.4 | 17 |
| Three members | `13e6a516` | 22 | 13 | 56 |
| Three members | `a6c7e819` | 31 | 11 to refuse, and 6.5 with `--fail-jobs` | 92 |
| Three members | `a6c7e819` | 27 | 15 | 54 |
| Three members, beside a run of the check | `a6c7e819` | 31 | 18 | 47 |

- All 54 stored things came back unchanged in each. Open jobs and lines ended with the reference's replies. A broken-off id got its old answer, or with tools 410.
- Each rehearsal named the begun job with tools. In the fourth run another such job began just before the stop, and the command refused, as it should.
- Each worker's credit was what it had been told, to the piece. The first and third runs had the rig's old rule on probes, and their surplus of 4 credits at three devices was traced to that.
- Finished work kept its charge, retries were free, and new work was charged to the token. **The account whose jobs and batch were interrupted paid 14 to 17% more than their replies show.** It also had a cancelled job and two broken-off chats, which we did not price, so this does not measure the miscount that the changelog admits for 0.3.1.
- The fourth run raised one alarm, for an account that paid 482 tokens more than its replies show. That fits the job that `--fail-jobs` ended, which has 486 in all. The script had counted it as free.
- The fifth raised one for an account that paid 21 tokens too few. Two of its jobs had been stopped after 21 tokens each, so we first suspected lost use. But a job that 0.3.1 began shows no `cached_tokens`, and the script took that for none.
  In a run with one account for each of four such jobs, all lacked the field, and the three with a cached prefix paid 10 tokens less than their totals. The two prompts' prefixes would be 10 and 11 tokens, which fits. The script now has bounds there, and the sixth run passed.

## Two models and three regions

OpenAI's SDK 3.77 and Anthropic's 2.25 called one address in "Europe": chats, streams, responses, messages, a background response and a batch. The set-up followed [the page on fleets](../docs/fleets.md), with TLS, keys and three members.
One model had a fleet in each region, and a closed one in America. A second model had a fleet in Asia. Each had one coordinator and one worker, whose calls show who computed a chat.
The regions were network namespaces, 90, 150 and 200 ms apart. This kernel has no netem, so a small program delayed their packets.

| What, in two whole runs (seeds 14012 and 14201) | Result |
| --- | --- |
| First tokens of ten chats at once, mostly on new connections | 0.4 to 0.8 s in Europe; 0.7 to 1.6 s from America, once Europe had no device; 1.5 to 2.7 s from Asia, once America was cut off too |
| Asia is cut off | Europe's next reply took 0.6 s. The second model's streams got 503 after 8.6 and 9.5 s, and new requests for it at once. Its stored answers were still given |
| America is cut off, while it serves Europe's clients | Its streams got 503 after 8.9 and 9.3 s. A request that was sent at the cut had its reply from Asia after 12.3 and 12.7 s |
| The closed fleet is cut off | Its requests got 503, and the open fleet's device got none of their work. An uninvited device never got a call |
| Afterwards | Every retry completed. All replies, whole or broken off, were the reference's for the model that was named, and so were the jobs' |
| An account with two chats sends five, to three fleets | Two ran, and three got 429 |
| Charges and credit | Two accounts paid to the token. The third had replies without `cached_tokens`, and paid within their bounds. Each device's credit was exact |

The page had two gaps, which are mended. It did not say how the three members get different fleets. And a second toy that is published to a new fleet has the first one's name, so it counted as a version of that model, and `/v1/models` listed only one.

### The primary's region

The target is that the others accept requests within 10 s. With the primary's coordinator cut off, a whole short reply came after 12.4 and 8.0 s in those two runs.
Three more cuts, on three cores, gave first events after 7.1 and 8.0 s, 8.0 and 10.0 s, and 8.7 and 12.8 s at the two other sites. So two of eight missed it.

In the run of 12.4 s, MongoDB had a new primary after 3.0 s, and committed again after 5.7 s. The first attempt got `store_away` after 5 s. The second spent 4.0 s on looking its id up, and 1.8 s on binding and saving.
A log of the store's retries in the later cuts showed attempts that were given up while they dialled the new primary: after `DIAL_S`, 0.5 s, and after `ATTEMPT_S`, 1 s. Both suit one site, but TCP, TLS and authentication take about a second at 150 to 200 ms.
Scaling them by the round trip is the thing to try. We did not, so it is not shown how much of the miss they cause.

## After the last fixes

Another model repeated the checks at `42a28c5e`, with ten new seeds. Each ran once, and none broke a rule. Two ran side by side on 16 cores, and the regions and both upgrades shared eight of those. Other work started on the same cores for 20 s.
The product changed once more afterwards: `worker/rest.py` imports a name only for its type. That change was read, and is not in these runs.

| Seed | Judge, and faults | Completed replies, or outcome |
| --- | --- | --- |
| 15000 | The rig: 13 faults and 3 publishes. Among them were a lost leader, cuts, freezes, an old disk and a full one | 1,983 |
| 15001 | The rig: two models, three regions and a closed fleet | A new reply came 7.1 s after the loss of the primary. One pass does not close [that miss](#the-primarys-region) |
| 15002; 15003 | Upgrades from 0.3.1, with SQLite; with three members | Outages of 7.8 s; 24.6 s |
| 15004 | The check: `nodes`, with jobs and compact proofs | 969 |
| 15005 | `carriers`, with compact proofs and the multi-token module | 604 |
| 15006 | `trunks`, with compact proofs | 660 |
| 15007 | `nodes`, with jobs and `--fleets both` | 708 |
| 15008 | `harms` | 949 |
| 15009 | The rig: nine faults, most of kinds that 15000 had not drawn. A drought, all coordinators killed, carriers or porters struck, and a coordinator away for 40 s | 895 |

| Promise | The check's cases | The rig's | Broken |
| --- | --- | --- | --- |
| A completed reply equals the reference | 3,890 | 2,878, of which 260 through Messages | 0 |
| A request ends before its deadline | 6,440 | 3,247, and 140 across regions | 0 |
| A retry never gets a second answer | 1,736 retries | 705 ids | 0 |
| No result of an ended lease is used | 1,644 | 69 | 0 |
| A lie, or another version's result, is refused | 311 | 22 | 0 |
| Each right result is credited once | 298,880 results | 23 devices' totals | 0 |
| Confirmed credit survives any crash | 38,301 readings | 9,367 | 0 |
| Without a holder, requests wait or are refused | 360 | 7 | 0 |
| An accepted job outlives every fault, and ends once | 88 jobs | 297 responses and 45 batches | 0 |
| An account pays what its replies show | 5 accounts | 23 accounts, 18 of them to the token | 0 |
| A named model never gets another. Work may be claimed at any fleet | 888 replies; 437 claims | 106 replies, whole or broken off | 0 |
| A closed request never reaches an open fleet | – | 4 requests while it was cut off | 0 |
| An upgrade keeps jobs, files, ids and charges, and old workers go on | – | 340 | 0 |

What [was not checked before](#the-promises) was not checked now.

### A coordinator that is back

`9dfbff9f` had a second reader, who found no fault. A record that was absent at the last reading gets `away_s` to change before it is deleted. Until it changes, it is neither live nor in the map. Its test fails on the earlier code.
No planned run kept a coordinator away from its leader for that long, so seed 15009 was added. Its coordinator left the map after 30 s, came back with an empty disk, and was in the map 3.2 s after it had started.

### The rig's three laxer rules

They were judged, and tightened, before these runs. The rig's falsifications were not played again.

| Rule | Verdict | Now |
| --- | --- | --- |
| Only paid tickets must not overlap | [The protocol](../docs/protocol.md) lets a probe share numbers, but this spared every unpaid ticket | Only a known probe is spared, or an unpaid ticket of at most four pieces, as a probe has. 302,434 tickets were compared in the two runs with faults |
| A key's look-up may give 503 at a deadline of up to 3 s | Fair during an election, but it passed for the whole fault | Only in the fault's first 5 s, and only once the deadline has nearly passed |
| An upgrade's charges allow for failed jobs and absent `cached_tokens` | Fair: the changelog has both, and admits 0.3.1's double charge | Kept. But the account that has one chat open at a time may overpay by one reply, and no longer by all |

The rig had also dropped its rule that cells were split, with nothing in its place. It now fails if a fault finds no carrier or porter to strike.
