"""MSVC is not at hand, so this holds the experts' kernels to what it knows: ISO C11 and the intrinsics."""

import importlib.util
import subprocess
import sysconfig
from importlib.resources import files

import numpy as np

from shoal.model.experts import expert_numpy, proof_numpy
from shoal.model.experts.work import BOTH, encode_work
from tests.model.expert_cases import checker_for, random_slices, wild_work

NATIVE = files("shoal.model") / "native"
SOURCES = sorted(NATIVE.glob("expert_*.c"))
STRICT = ["-std=c11", "-pedantic-errors", "-Werror=vla", "-DSHOAL_ISO_C", "-DPy_LIMITED_API=0x030b0000"]
INCLUDES = ["-isystem", sysconfig.get_path("include")]


def own_lines():
    """The sources after the preprocessor, without what the system's headers bring."""
    text = subprocess.check_output(["cc", "-E", "-fdirectives-only", *STRICT, *INCLUDES, *SOURCES], text=True)
    is_own = False
    for line in text.splitlines():
        if line.startswith("# "):
            is_own = str(NATIVE) in line
        elif is_own and not line.startswith(("#define SHOAL_INLINE", "#define SHOAL_TARGET")):
            yield line


def test_no_extension_of_gcc_is_needed():
    text = "\n".join(own_lines())
    assert "shoal_activate" in text
    for extension in ("__builtin", "__attribute__", "__asm__", "__int128", "_Pragma", "typeof"):
        assert extension not in text


def test_a_build_without_extensions_gives_the_bits_of_numpy(tmp_path):
    built = tmp_path / "_expert_kernels.so"
    subprocess.run(["cc", "-O1", "-shared", "-fPIC", *STRICT, *INCLUDES, *SOURCES, "-o", built], check=True)
    kernels = importlib.util.module_from_spec(importlib.util.spec_from_file_location(built.stem, built))
    rng = np.random.default_rng(0)
    slices = random_slices(rng, 208, 96)
    checker, keys = checker_for(slices)
    for path in kernels.paths() * 10:
        kernels.use_path(path)
        call = wild_work(rng, slices)._replace(wants=BOTH)
        work = encode_work(call)
        sums, proofs = expert_numpy.compute(slices, work)
        assert kernels.compute(slices, work, 2) == (sums, proofs)
        to_prove, to_read = (checker._r1, keys, work, proofs), (checker._r2, sums, len(call.rows))
        assert kernels.terms(*to_prove) == proof_numpy.terms(*to_prove)
        assert kernels.read_sums(*to_read) == proof_numpy.read_sums(*to_read)
