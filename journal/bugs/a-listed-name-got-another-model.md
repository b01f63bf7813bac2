# A listed name got another model

**Found by** a model-run tester, in 0.4.0.

**How it showed.** With `acme/toy` and `toy`, the list showed `toy` with the first one's version. Requests got the second, which was never listed.

**Cause.** The list and the request ranked names by different rules.

**Fix.** The list asks the request's own function what each name means. Writing the test showed the same for `toy` and `TOY`, so an exact name now comes first.

**Test.** The one with `each_listed_name` in `tests/front/fleets/test_decisions.py`.
