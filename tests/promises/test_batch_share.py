"""Batch work gets its share of replies' tokens through a real dispatcher, however full the fleet is."""

from shoal.engine.rules import Rules
from tests.dispatch.test_policy import throttle
from tests.promises.rig import Rig
from tests.promises.toys import Reply


def test_batch_lines_end_while_replies_fill_the_fleet():
    rig, chats = Rig(), []

    def chat_for(seconds):
        """Returns the replies' tokens so far."""
        for _ in range(4 * seconds):
            if sum(not chat.done for chat in chats) < 50:
                chats.append(rig.chat([5, 6], rig.rng.randint(20, 60), len(chats)))
            rig.run(0.25)
        return sum(len(chat.tokens) for chat in chats)

    for _ in range(2):
        throttle(rig.device(delay_s=0.02), 0.002)
    rig.warm_up()
    before = chat_for(20)
    lines = [Reply([7 + at, 6], 1) for at in range(40)]
    for line in lines:
        line.is_batch = True
        line.start_on(rig.engine, rig.now)
    owed_tokens = Rules().batch_of_replies * (chat_for(60) - before)
    assert 2 * sum(line.done for line in lines) >= owed_tokens / 2 > 5  # The rest may be in flight.
