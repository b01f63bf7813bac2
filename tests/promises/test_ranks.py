"""Replies that fill a fleet starve neither prompts, nor their own work that is sent again."""

from shoal.wire.row_messages import Verdict
from tests.dispatch.asking import Asker
from tests.dispatch.test_policy import throttle
from tests.promises.rig import Rig


def full_rig(**options):
    rig = Rig(**options)
    for _ in range(2):
        throttle(rig.device(delay_s=0.02), 0.002)
    rig.warm_up()
    return rig


def test_prompts_get_their_share_of_holders_that_are_never_free():
    rig = full_rig()
    replies, prompts = Asker(rig), Asker(rig)
    replies.chat(60)
    rig.run(3)
    before = len(replies.answered_at)
    for tokens in [600, 16] * 40:
        prompts.ask(*(prompts.row() for _ in range(16)), prompt_tokens=tokens)
    rig.run(15)
    share = 16 * len(prompts.answered_at) / (len(replies.answered_at) - before)
    assert 0.8 < share * rig.rules.passing_replies < 1.2
    assert {bundle % 2 for bundle in prompts.answered_at} == {0, 1}


def test_replies_that_ran_ahead_of_a_lost_dispatcher_keep_their_rank_at_its_standby():
    rig = full_rig(dispatchers=2)
    chats = [rig.chat([seed + 1], 400, seed) for seed in range(40)]
    rig.run_until(lambda: all(len(chat.tokens) > 3 for chat in chats))
    rig.station.withholds = lambda message: isinstance(message, Verdict)
    rig.run(0.5)
    asked, tell = [], rig.stations["d1"].tell
    rig.stations["d1"].tell = lambda link, message: (asked.append(message), tell(link, message))
    rig.station.crash()
    rig.run(0.1)
    again = [each for each in asked if not getattr(each, "may_run_ahead", True)]
    assert len(again) > len(chats) / 2 and not any(each.priority for each in again)
