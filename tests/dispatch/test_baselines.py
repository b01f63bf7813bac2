"""A comparison means something only if the baselines give right answers and credit too."""

import pytest

from shoal.lab.baselines.random_dispatch import RandomPolicy
from shoal.lab.baselines.whole_proof_dispatch import WholeProofPolicy
from tests.promises.rig import Rig


@pytest.mark.parametrize("policy", [RandomPolicy, WholeProofPolicy])
def test_a_baseline_serves_with_and_without_a_holder_of_the_whole_layer(policy):
    rig = Rig(policy=policy)
    whole, _ = rig.device(), rig.phones(copies=2)
    rig.warm_up()
    rig.finish(rig.chat(range(5, 45)))
    whole.pause()
    rig.finish(rig.chat(range(6, 46), seed=2))
    whole.wake()
    rig.settle()


@pytest.mark.parametrize("policy", [RandomPolicy, WholeProofPolicy])
def test_each_public_method_of_a_baseline_overrides_one_that_dispatch_calls(policy):
    assert {name for name in vars(policy) if not name.startswith("_")} <= set(dir(policy.__base__))
