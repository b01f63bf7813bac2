"""Builds the C kernels. A worker can do without them, as NumPy gives the same bits. A coordinator cannot."""

from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

NATIVE, DISPATCH, WIRE, LAB = (
    Path("src/shoal", package, "native") for package in ("model", "dispatch", "wire", "lab")
)
# Contraction into fused multiply-adds would change the bits. The kernels pick their instructions at run
# time, so there is no -march.
GNU_FLAGS = ["-O3", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math", "-fvisibility=hidden"]
MSVC_FLAGS = ["/O2", "/fp:precise", "/std:c11", "/experimental:c11atomics"]  # Visual Studio 17.5 or later.


class BuildKernels(build_ext):
    def build_extensions(self) -> None:
        msvc = self.compiler.compiler_type == "msvc"
        if msvc:  # The other kernels are for coordinators, which don't run on Windows.
            self.extensions = [module for module in self.extensions if "expert" in module.name]
        for module in self.extensions:
            module.extra_compile_args = MSVC_FLAGS if msvc else GNU_FLAGS
        super().build_extensions()


def files(pattern: str, folder: Path = NATIVE) -> list[str]:
    return sorted(path.as_posix() for path in folder.glob(pattern))


setup(
    cmdclass={"build_ext": BuildKernels},
    options={"build_ext": {"parallel": True}},
    ext_modules=[
        Extension(
            f"shoal.model._{part}_kernels",
            sources=files(f"{part}_*.c"),
            depends=files("*.h"),
            optional=True,
        )
        for part in ("expert", "trunk")
        if files(f"{part}_*.c")
    ]
    + [
        Extension(
            "shoal.dispatch._kernels", files("*.c", DISPATCH), depends=files("*.h", DISPATCH), optional=True
        ),
        Extension("shoal.wire._stream", files("*.c", WIRE), optional=True),
        Extension(
            "shoal.lab._kernels",
            files("*.c", LAB),
            depends=files("*.h", LAB) + files("*.[ch]"),
            optional=True,
        ),
    ],
)
