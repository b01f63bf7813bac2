"""A dispatcher whose batches of proofs are as long as under a model of 58 layers.

They grow with the time between two tokens, so a few layers would get shorter ones than the real model does.
"""

from functools import partial

from shoal.dispatch.rules import Rules
from shoal.dispatch.service import main
from shoal.process.role import run_role

if __name__ == "__main__":
    run_role("dispatcher", partial(main, rules=Rules(proof_batch_units=Rules.most_batch_units)))
