"""An open bug of devices that leave."""

import pytest

from shoal.model.experts.work import SUMS
from shoal.wire import messages
from tests.promises.rig import Rig


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="A sum is kept while its bundle is wanted")
def test_the_last_holder_is_paid_for_its_sums_when_it_leaves_though_a_chat_still_waits():
    rig = Rig()
    holder = rig.device()
    rig.warm_up()
    holder.withholds = lambda wants: wants == SUMS
    rig.chat([5])
    rig.run_until(lambda: holder.withheld)
    holder.wire.listener.say(messages.Goodbye())
    holder.let_go()
    rig.run(rig.rules.proofs_timeout_s + 5)
    assert holder.receipts.count == 0
