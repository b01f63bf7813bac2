# Deciding once which model and fleet a request means

Fleets gave the worst bugs of 0.4.0. Model-run testers showed a publish that replaced another fleet's model, jobs that another model answered, and a trial that answered live clients.
Most had one cause. A name or a URL was looked up again at each step, and whoever answered was believed. The options below were reasoned about, and only the chosen ones were built, so there are no figures to compare.

## What a name means

| Option | Verdict |
| --- | --- |
| Compare a job's name with its home's model at each attempt | It mends the first script. A line that named a third model, since forgotten, would still get the default one |
| Store each job's resolved model | A batch has a name on every line, and is accepted unread |
| **Store the list of models that its acceptance saw** | Chosen. One function then reads a name for requests, responses, lines and `/v1/models`. It adds those names to each queue entry |
| Let the second front read a forwarded name again | That was the bug, a second wide |
| **Send the first front's decision, under the forwarding seal** | Chosen. It has the model, whether that must be closed, and the id that a job would get |

An account's `closed_only` is still read at every step, and can only make a decision stricter. The 404 for an unlisted name is part of the decision, but only a new request gets it.

## Whom a message is for

A forwarded request names its fleet and whether that is in a trial, inside the seal. Deriving the seal's key apart, as tickets do, would not have worked: a front takes a request with a bad seal for a client's, and answers it.
A publish names its fleet in a header. A device's dial names it in the URL's path, which the device signs already. So workers of every release, and tabs, are kept from a fleet that they did not mean.

## Who runs a job

| Option | Verdict |
| --- | --- |
| Only a fleet with the home's version and context stands in | Simple, but short unpinned jobs would wait through an outage for nothing. The stand-in can also publish after it took them, which strands them again |
| A stand-in becomes the home | It needs a write for each job at the start of an outage, and a pinned batch could never go back |
| **The keeper follows from the cards and the job's bound version, and a stand-in's lack is no final error** | Chosen. It needs no new record. Fleets that disagree for a moment run a job twice or late, as fronts do |

## Not done

The black-box check has no closed fleet, moved coordinator or trial, so these rules were shown by scripts and tests, and not under its load.
