"""Known bugs of importing, publishing and the market. Each test asks for the right behaviour."""

import os
import subprocess
import sys

import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__

from shoal.errors import BadInput
from shoal.model.importing.config import read_config
from shoal.model.importing.fp8 import read_fp8
from tests.market.bazaar import SIZE
from tests.market.test_expected_demand import NEW, OLD
from tests.market.test_sparing import phones
from tests.model.checkpoints import COMMON, QWEN

AVX512 = [
    name for name in __cpu_dispatch__ if __cpu_features__[name] and name.startswith(("AVX512", "X86_V4"))
]
PRINT_TABLE = """
import hashlib
from shoal.model.trunk.rope import rope_frequencies, rope_table
print(hashlib.sha256(rope_table(40960, rope_frequencies(128, 1e6))).hexdigest())
"""


@pytest.mark.skipif(not AVX512, reason="it compares NumPy with and without AVX-512")
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="NumPy's last bit depends on the processor")
def test_ropes_table_is_the_same_on_every_processor():
    here, there = (
        subprocess.check_output([sys.executable, "-c", PRINT_TABLE], env=os.environ | added)
        for added in ({}, {"NPY_DISABLE_CPU_FEATURES": " ".join(AVX512)})
    )
    assert here == there


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the kernels know this limit")
def test_experts_that_are_too_wide_together_are_refused_by_name():
    wide = {"num_experts_per_tok": 36, "moe_intermediate_size": 4096}
    with pytest.raises(BadInput, match="top_k"):
        read_config(COMMON | QWEN | wide | dict.fromkeys(["num_experts", "num_local_experts"], 40))


@pytest.mark.xfail(strict=True, raises=BadInput, reason="modelopt's names for block scales are unknown")
def test_modelopts_block_scales_are_read():
    fp8 = read_fp8({"quant_method": "modelopt", "quant_algo": "FP8_PB_WO", "group_size": 128})
    assert fp8.block_of("scale", [256, 256], [2, 1, 2, 1]) == (128, 128)


def stalled_rollout():
    bazaar = phones(12, pieces=1)
    bazaar.stalled, bazaar.links = set(bazaar.devices), dict.fromkeys(bazaar.devices, SIZE / 5)
    bazaar.offer("a", a=OLD, b=NEW)
    bazaar.run(60)
    return bazaar


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a device makes room before its first byte")
def test_a_rollout_that_never_gets_a_byte_leaves_the_fleet_serving():
    assert sum(stalled_rollout().holders("a")) == 12


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the stalled devices try a slice again")
def test_devices_that_cannot_download_do_not_hold_up_a_rollout():
    bazaar = stalled_rollout()
    bazaar.stalled = {name for name, device in bazaar.devices.items() if device.loading}
    bazaar.run(900)
    assert bazaar.market.carries("b")
