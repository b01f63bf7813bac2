"""An open bug of the C code that packs a GPU's results."""

import subprocess
import sys

import pytest

# In a process of its own, since it damages the heap.
PROGRAM = """
import numpy as np
from shoal.model.experts.packing import pack_all
try:
    pack_all(np.random.default_rng(0).integers(-2**63, 2**63, 4096, np.int64), 1024)
except Exception:
    print("refused")
"""


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it packs in place, and wide values grow")
def test_values_that_no_sum_can_have_are_refused():
    done = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True, check=False)
    assert (done.returncode, done.stdout) == (0, "refused\n")
