"""The interpreter rounds every operation correctly. A GPU does so only with the right instructions."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

# The assembler may fuse an `add` or `mul` that lacks `.rn`.
ROUNDED = r"(add|sub|mul|div|rcp|sqrt)\.rn\.f32|cvt\.rn\.f32\.[su](32|64)"
UNROUNDED = r"(abs|neg|min|max|mov|selp|setp\.[a-z]+)\.f32|cvt\.rzi\.s64\.f32"
HOPPER_SHARED_BYTES = 227 * 1024


def inexact(kernel: dict) -> list[str]:
    return [name for name in kernel["floats"] if not re.fullmatch(f"{ROUNDED}|{UNROUNDED}", name)]


def test_every_kernel_compiles_for_hopper_to_exact_instructions(tmp_path):
    environment = os.environ | {"TRITON_INTERPRET": "0", "TRITON_CACHE_DIR": str(tmp_path)}
    command = [sys.executable, Path(__file__).with_name("compiled.py")]
    *kernels, careless = json.loads(subprocess.check_output(command, env=environment))

    names = {"add_experts", "quantize", "project", "route", "remember", "score", "weigh", "attend"}
    names |= {"recall", "keep", "normalize"}
    assert {kernel["name"] for kernel in kernels} == names
    assert [(kernel["name"], inexact(kernel)) for kernel in kernels if inexact(kernel)] == []
    assert max(kernel["shared_bytes"] for kernel in kernels) <= HOPPER_SHARED_BYTES
    assert {name.split(".")[0] for name in inexact(careless)} == {"div", "fma", "sqrt"}
