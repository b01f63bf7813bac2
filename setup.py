"""Builds the C kernels. They are optional: without a compiler, NumPy gives the same bits more slowly."""

from pathlib import Path

from setuptools import Extension, setup

NATIVE = Path("src/shoal/model/native")
# Contraction into fused multiply-adds would change the bits. The kernels pick their instructions at run
# time, so there is no -march.
FLAGS = ["-O3", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math", "-fvisibility=hidden"]


def files(pattern: str) -> list[str]:
    return sorted(path.as_posix() for path in NATIVE.glob(pattern))


setup(
    ext_modules=[
        Extension(
            f"shoal.model._{part}_kernels",
            sources=files(f"{part}_*.c"),
            depends=files("*.h"),
            extra_compile_args=FLAGS,
            optional=True,
        )
        for part in ("expert", "trunk")
        if files(f"{part}_*.c")
    ]
)
