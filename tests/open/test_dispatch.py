"""Open bugs of dispatch. Each test asks for the right behaviour."""

from functools import partial
from pathlib import Path

import pytest

from benchmarks.dispatch import one_layer
from shoal.dispatch.judging.keyring import Keyring
from shoal.dispatch.planning.policy import Policy
from shoal.dispatch.rules import Rules
from shoal.lab.scenario import load_scenario
from shoal.model.experts.proof import Checker
from tests.dispatch.test_probation import after_many_lies
from tests.origin.faulty_origin import make_wrong_keys
from tests.promises.rig import Rig
from tests.promises.station import SECRET, read_keys
from tests.promises.toys import EVERY_SLICE
from tests.promises.wires import FAR_S

is_open = partial(pytest.mark.xfail, strict=True, raises=AssertionError)
SLOW_PROCESSORS = f"""
extends = "{Path(__file__).parents[2] / "scenarios" / "real-chat-fifth.toml"}"
seed = 12031
devices = [
    {{ name = "carrier-phones", count = 400, up_mbit = 100, down_mbit = 500, expert_ms = 16 }},
    {{ name = "wifi-phones", count = 600, up_mbit = 100, down_mbit = 500, expert_ms = 16 }},
    {{ name = "laptops", count = 200, up_mbit = 200, down_mbit = 500, expert_ms = 8 }},
    {{ name = "gpus", count = 200, up_mbit = 500, expert_ms = 2 }},
]
"""


@is_open(reason="journal/bugs/wrong-check-keys-barred-honest-devices.md")
def test_a_bar_ends_with_the_wrong_keys_that_caused_it():
    rig = Rig()
    wrong = {
        name: make_wrong_keys(Checker(SECRET, held.hidden, held.intermediate), held)
        for name, held in EVERY_SLICE.items()
    }
    rig.make_keyring = partial(Keyring, SECRET, lambda name: wrong.get(name) or read_keys(name))
    rig.restart("d0")
    device = rig.device()
    rig.warm_up()
    wrong.clear()
    for models in [], rig.models:
        rig.station.follow(models)
    rig.run(5)
    assert not rig.station.barred_s(device)


@is_open(reason="a holder that answers as slowly as it always has counts as well, and keeps the others aside")
def test_a_liars_far_holder_does_not_slow_the_chats_that_its_neighbours_served():
    def reply_s(has_lied):
        rig = Rig()
        rig.network = "shared"
        kept, _ = rig.device(delay_s=4 * FAR_S), rig.device()
        rig.run(8)
        if has_lied:
            after_many_lies(rig, kept)
        rig.run(2)
        rig.finish(reply := rig.chat())
        return rig.now - reply.began_at

    assert reply_s(True) < 2 * reply_s(False)


@is_open(reason="journal/proofs-by-device.md")
def test_slow_processors_do_as_much_with_compact_proofs(tmp_path):
    (path := tmp_path / "slow.toml").write_text(SLOW_PROCESSORS)
    compact, exact = (
        one_layer.run(load_scenario(path), Rules(compact_proofs=is_compact), Policy, 6)[0]
        for is_compact in (True, False)
    )
    assert compact["work_over_bound"] >= 0.97 * exact["work_over_bound"]
