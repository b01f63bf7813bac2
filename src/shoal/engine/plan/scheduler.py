"""What an engine computes next: `batch = schedule(...)`, then the trunk runs it, then `update(batch)`.

Five times a second, `review` turns the dispatchers' reports into one budget. It is spent in this order:

    1. Replies        A running chat's next token never waits. Admission only limits how many chats run.
    2. Drafts         Those that are sure enough go with them.
    3. Prompts        Admission starts their prefill at the budget's pace, short ones first.
    4. Batch work     Its prefill and each of its tokens take what is still spare.

A pass that has started is never held back again. `schedule` batches those whose experts have answered.
`update` sends each one's rows to the next layer's dispatcher, or samples its tokens after the last.
"""

import math
from collections.abc import Collection

from shoal.engine.chat import Chat
from shoal.engine.drafter import Drafter
from shoal.engine.kv.pages import Pages
from shoal.engine.plan.admission import Admission
from shoal.engine.plan.budget import Budget, Usage
from shoal.engine.plan.cadence import Cadence
from shoal.engine.plan.drafting import Conditions, Drafting
from shoal.engine.plan.headroom import DecodeTimes
from shoal.engine.plan.passes import Events, Passes
from shoal.engine.remote.gauge import FleetUnits
from shoal.engine.remote.routes import Routes
from shoal.engine.rules import Rules
from shoal.engine.run.batch import Batch
from shoal.wire.chat_messages import Load


class Scheduler:
    def __init__(
        self,
        rules: Rules,
        routes: Routes,
        pages: Pages,
        drafter: Drafter | None,
        chats: Collection[Chat],
        events: Events,
    ) -> None:
        self._rules, self._chats = rules, chats
        self.budget = Budget(rules)
        self.cadence = Cadence(rules)
        self.drafting = Drafting(rules, drafter, chats)
        self.passes = Passes(rules, routes, pages, self.cadence, self.drafting, events)
        self.admission = Admission(rules, pages, self.passes, self.budget, events.on_too_late)
        self.ready, self.bundles = self.passes.ready, self.passes.bundles
        self.update = self.passes.commit

    def schedule(self, is_urgent: bool, now: float) -> Batch | None:
        """A batch of replies, which is urgent, or of prompts. Any may be out, and come back in parts."""
        if is_urgent:
            return self.ready.plan_decode()
        if self.admission.due_at <= now or self.passes.moved:
            self.admission.admit(now)
        return self.ready.plan_prefill() if self.ready.prompts else None

    def prefill_due_at(self) -> float:
        return -math.inf if self.ready.prompts or self.passes.moved else self.admission.due_at

    def review(
        self, gauge: FleetUnits, busy: float, others: Collection[Load], elapsed_s: float, now: float
    ) -> None:
        """`busy` is the share of its processors' time that the engine uses."""
        cadence, admission, bundles = self.cadence, self.admission, self.bundles
        cadence.review(now, others)
        batch_s = self.ready.costs[True].batch_s
        replies = sum(chat.is_under_way for chat in self._chats)
        # Many replies that all stand still are no sign that there is room again.
        decode_s = cadence.decode_s if replies > self._rules.few_chats else cadence.fresh_decode_s(now)
        checks = self.passes.checks
        admission.deadlines.review(checks.tokens, self.passes.work_tokens, elapsed_s)
        checks.review(self._chats, gauge.unit_s, cadence.decode_s, elapsed_s)
        decodes = DecodeTimes(decode_s, cadence.mean_burst, bundles.quickest_s, batch_s, checks.gap_s)
        admission.headroom.review(gauge, decodes, admission.running, admission.starting, elapsed_s)
        usage = Usage(
            chats=len(self._chats),
            replies=replies,
            reply_bundles=bundles.reply_bundles,
            reply_bundles_s=bundles.away_s + bundles.inside_s,
            idle_decode_s=admission.headroom.idle_decode_s,
            busy=busy,
            rows_a_bundle=1 + self.drafting.mean_drafts * (1 - self.drafting.split_share),
            wait_s=admission.longest_wait_s,
        )
        self.budget.review(gauge, usage, others, elapsed_s)
        seen = Conditions(
            self.budget.drafts_a_pass,
            admission.headroom.of_idle,
            cadence.mean_burst,
            self.ready.trunk_share(gauge.row_s),
            gauge.next_door_share * batch_s / (gauge.row_s or math.inf),
            max(gauge.dispatchers_load, gauge.busy, busy),
            gauge.usual_load,
            self.budget.replies_share,
        )
        self.drafting.review(seen)
        admission.review(elapsed_s, now)
