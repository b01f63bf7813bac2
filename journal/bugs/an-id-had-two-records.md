# An id had two records, and gave another request's answer

Found by independent tests of jobs and of the front (model-run).

**How it showed.** Under a used id, a job with other tools, or a request with another effort, got the first answer. A plain request took a waiting job's id.
A batch that was sent twice ran twice. Resent bodies without an id shared one reply, or got 410.

**Cause.** Jobs hashed requests in their own, weaker way, and batches ignored the id. Bindings below revision 4 left the effort out. Fronts adopted a hung-up reply before they told each other.

**Fix.** A job or a batch reserves its id in the record that plain requests bind, and admission makes the one comparison. A binding has the effort. An adoption is claimed in the store, and runs as new if it is refused.
Two records that read each other would leave a race, since a binding can't be taken back. A reservation needs no undoing, because it follows the job's checks.

**Tests.** `tests/front/jobs/test_one_id.py` varies each field under one id, across the ways of sending it, at two fronts.

**Cost.** More writes for a job with an id, and one for an adoption. A cancelled job's id keeps its content. Earlier releases take a reserved id for a free one, and ids that they bound keep their old comparison.
