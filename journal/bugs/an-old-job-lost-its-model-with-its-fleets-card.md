# An old job lost its model with its fleet's card

**Found by** a model-run tester, who checked a changed test.

**How it showed.** By reading, and not on a cluster: a job of 0.3.1 whose `main` had been forgotten went to the default fleet, whatever its model.

**Cause.** Such a job names no model, so only its fleet's card says which it means. The fallback for a cluster that never had a `main` also applied once that card was deleted.

**Fix.** `shoal fleet forget` refuses while such a job is open. The card then leads it to a fleet with the same model, or lets it wait.

**Test.** `test_a_fleet_is_not_forgotten_while_only_its_card_says_which_model_a_job_means` in `tests/front/fleets/test_ids.py`.

**Cost and what is left.** The operator may have to wait for those jobs' deadlines. A `main` that 0.4.0 forgot while such a job was open is not covered.
