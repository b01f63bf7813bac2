"""An import gives the same bits everywhere, and refuses only what it names."""

import hashlib
import os
import subprocess
import sys

import numpy as np
import pytest
from numpy._core._multiarray_umath import __cpu_dispatch__, __cpu_features__
from safetensors.numpy import load_file, save_file

from shoal.errors import BadInput
from shoal.importing import import_model
from shoal.importing.config import read_config
from shoal.importing.quantization import read_quantization
from shoal.model.trunk.rope import rope_frequencies, rope_table
from tests.model.checkpoints import COMMON, GRANITE, QWEN, make_checkpoint
from tests.model.test_import_runs import SAME

AVX512 = [
    name for name in __cpu_dispatch__ if __cpu_features__[name] and name.startswith(("AVX512", "X86_V4"))
]
PRINT_TABLE = """
import hashlib
from shoal.model.trunk.rope import rope_frequencies, rope_table
print(hashlib.sha256(rope_table(40960, rope_frequencies(128, 1e6))).hexdigest())
"""


@pytest.mark.skipif(not AVX512, reason="it compares NumPy with and without AVX-512")
def test_ropes_table_is_the_same_on_every_processor():
    here, there = (
        subprocess.check_output([sys.executable, "-c", PRINT_TABLE], env=os.environ | added)
        for added in ({}, {"NPY_DISABLE_CPU_FEATURES": " ".join(AVX512)})
    )
    assert here == there


def test_experts_that_are_too_wide_together_are_refused_by_name():
    wide = {"num_experts_per_tok": 36, "moe_intermediate_size": 4096}
    with pytest.raises(BadInput, match="top_k"):
        read_config(COMMON | QWEN | wide | dict.fromkeys(["num_experts", "num_local_experts"], 40))


def test_an_infinite_setting_is_refused_by_name():
    rope = {"rope_parameters": {"rope_type": "default", "rope_theta": float("inf")}}
    with pytest.raises(BadInput, match="rope_theta"):
        read_config(COMMON | QWEN | rope)


def test_modelopts_block_scales_are_read():
    fp8, _ = read_quantization({"quant_method": "modelopt", "quant_algo": "FP8_PB_WO", "group_size": 128})
    assert fp8.block_of("scale", [256, 256], [2, 1, 2, 1]) == (128, 128)


@pytest.mark.parametrize(
    ("context", "head_dim", "theta", "digest"),  # Qwen3's and Granite's, as 0.3.0 made them without AVX-512.
    [(40960, 128, 1e6, "04242cad7c13d292"), (131072, 64, 1.5e6, "54e92ff764ec5d8b")],
)
def test_ropes_table_keeps_its_bits(context, head_dim, theta, digest):
    assert hashlib.sha256(rope_table(context, rope_frequencies(head_dim, theta))).hexdigest()[:16] == digest


def test_yarn_may_stand_in_both_places_in_either_spelling():
    yarn = {"factor": 4.0, "original_max_position_embeddings": 64}
    newer = COMMON | QWEN | {"rope_parameters": yarn | {"rope_type": "yarn", "rope_theta": 500.0}}
    assert read_config(newer | {"rope_scaling": yarn | {"type": "yarn"}}) == read_config(newer)


@pytest.mark.parametrize("layout", ["apart", "as held"])
def test_granite_imports_alike_in_each_layout(tmp_path, layout):
    peer, _ = make_checkpoint(source := tmp_path / "granite", GRANITE, "float32")
    wanted, tensors = import_model(source, tmp_path / "wanted", **SAME).version, {}
    for path in list(source.glob("*.safetensors*")):
        tensors |= load_file(path) if path.suffix == ".safetensors" else {}
        path.unlink()
    for name in [name for name in tensors if name.endswith("put_linear.weight")]:
        owner, kinds = name.rsplit(".", 2)[0], ["gate", "up"] if "input" in name else ["down"]
        for expert, matrix in enumerate(tensors.pop(name)):
            for kind, rows in zip(kinds, np.split(matrix, len(kinds)), strict=True):
                tensors[f"{owner}.experts.{expert}.{kind}_proj.weight"] = rows
    held = {name: weight.numpy() for name, weight in peer.state_dict().items()}
    save_file(tensors if layout == "apart" else held, source / "model.safetensors")
    assert import_model(source, tmp_path / "got", **SAME).version == wanted
