# The first upgraded coordinator shut 0.3.0 out of the store

An independent test of the work after 0.3.0 (model-run) upgraded one of three coordinators. The other two failed every request with a `ValueError`, also after going back. No release had this.

The [fence against a suspended 0.2.1](a-suspended-old-front-answered-again.md) makes a front's tally unreadable. It was raised for every coordinator, but 0.3.0 counts under the same key.

The beat that ends an upgrade now notes who has not run a later release since 0.2.1 last served, and only those are fenced. `test_only_coordinators_that_missed_the_upgrade_are_shut_out` shows it.
Where 0.3.0 ended the upgrade, or rewrites the mark first, nobody is fenced, as in that release.
