# A worker never joined through a tunnel

**Found by** a model-run tester of 0.4.0.

**Cause.** The directory of `shoal up` lists addresses on loopback. A worker relayed and downloaded only through those, and never through the URL that it was given.

**Fix.** That URL is now its third way, after the dispatcher and a listed front, and then its source of slices too. After it meets another cluster on its own loopback, it begins with the next way. Among several fleets that it can't reach, it stays with the one that answers.
It signs the tunnel's name. A dispatcher accepts the names in `allowed_origins`. One on loopback also accepts any name on loopback, as `ssh -L` gives. If the cluster hangs up, the worker names that setting.

**The option that lost.** The join page signs a listed front's name, whichever it dials. That is safe only because its coordinator has its key anyway. A worker that did so would let any cluster pass on another's challenge, and take its identity there.

**Cost.** A site in `allowed_origins` could pass on a challenge to a worker that is given that site's URL, and so `*` names no tunnel. Between clusters on loopback a name never proved much, since most have the same port.

**Tests.** `test_a_worker_that_reaches_only_a_tunnel_serves_through_it` and `test_a_tunnel_may_relay_if_it_is_named_or_leads_from_loopback_to_loopback`.

**Still open.** A model-run tester found that a private cluster on the worker's own machine, at the same dispatcher's port, keeps it from ever trying the tunnel. Such a stranger sends no welcome, and only welcomes are counted. Plain `shoal up` draws that port at random.
