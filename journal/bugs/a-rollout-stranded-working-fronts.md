# A waiting rollout closed fronts that could serve

**Found by** an independent test of the front's fixes (model-run). The fix for [an engine that was cut off](a-cut-off-engine-kept-its-chats.md) caused it.

**How it showed.** A deeper model waited for its last layer's holders, and only the links to other coordinators' engines were cut. After 10 s such a front gave 503 to every request, though it could run them. With all three cut, nothing was served.

**Cause.** A front without peers was stranded if its engines lacked any layer: also one that the serving version does not have, or one with a slice that nobody holds.

**Fix.** An engine now reports the versions that need a layer which it lacks while it can't hear one of that layer's dispatchers. A front is stranded only if the serving version is among them.

**Tests.** `test_it_keeps_them_if_the_others_are_gone_or_could_do_no_better`, and `test_a_version_is_unreached_only_if_an_unheard_dispatcher_may_have_a_layer_that_it_lacks`.

**Cost.** An engine's report gains a field, which earlier releases pass over. Their engines strand no front.
