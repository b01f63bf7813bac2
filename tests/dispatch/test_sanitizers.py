import re
import sys

import pytest

from tests.dispatch import sanitizing

SEEDS = 40


@pytest.mark.skipif(sys.platform != "linux", reason="it needs GCC's sanitizers")
def test_no_bad_argument_or_mangled_result_takes_a_kernel_outside_its_memory(tmp_path):
    sanitizing.build(tmp_path)
    done = sanitizing.run(tmp_path, 1, SEEDS, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr
    refused = [int(count) for count in re.findall(r"(\d+) bad calls", done.stdout)]
    assert len(refused) == SEEDS and min(refused) > 100
