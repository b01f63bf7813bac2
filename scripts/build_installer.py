"""Builds dist/shoal-setup.exe on Linux: conda-forge's Python, the Windows wheel and its libraries.

It needs Debian's `nsis`, since conda-forge's makes only programs of 32 bits.
"""

import shutil
import tempfile
from pathlib import Path

from build_wheels import ROOT, UV, build_wheels, fetch, run

from shoal.version import __version__
from shoal.worker.upgrading import SETUP

PYTHON = "3.13"
UNUSED = shutil.ignore_patterns("test", "idlelib", "ensurepip", "site-packages", "demos", "*.pdb")


def lay_out(python: Path, wheel: Path, app: Path) -> None:
    for folder, place in (
        ("DLLs", "DLLs"),
        ("Lib", "Lib"),
        *((f"Library/lib/{each}8.6", f"tcl/{each}8.6") for each in ("tcl", "tk")),
    ):
        shutil.copytree(python / folder, app / place, ignore=UNUSED)
    for pattern in ("python*.exe", "*.dll", "Library/bin/*.dll", "LICENSE_PYTHON.txt"):
        for file in python.glob(pattern):
            shutil.copy(file, app)
    shutil.copy(ROOT / "LICENSE", app)
    # With this file Python ignores PYTHONPATH and the user's other packages.
    (app / f"python{PYTHON.replace('.', '')}._pth").write_text("Lib\nDLLs\nLib/site-packages\n")
    libraries = app / "Lib/site-packages"
    windows = (
        "--python-platform",
        "x86_64-pc-windows-msvc",
        "--python-version",
        PYTHON,
        "--only-binary",
        ":all:",
    )
    pins = "--constraint", ROOT / "requirements/test.txt"
    run(
        *UV,
        "pip",
        "install",
        "--quiet",
        "--link-mode=copy",
        "--target",
        libraries,
        *windows,
        *pins,
        f"{wheel}[wgpu]",
    )
    (about,) = libraries.glob("shoal_moe-*.dist-info")
    (about / "INSTALLER").write_text(SETUP)
    (about / "direct_url.json").unlink()  # It has the builder's paths, as do the commands' scripts.
    shutil.rmtree(libraries / "bin")


def build_installer(out: Path) -> Path:
    (wheel,) = build_wheels(["windows-x86"], out)
    with tempfile.TemporaryDirectory() as name:
        scratch = Path(name)
        lay_out(fetch(scratch / "python", "win-64", f"python={PYTHON}"), wheel, scratch / "app")
        names = f"-DAPP={scratch / 'app'}", f"-DOUT={out / SETUP}", f"-DVERSION={__version__}"
        run("makensis", "-V2", *names, ROOT / "scripts/setup.nsi")
    return out / SETUP


if __name__ == "__main__":
    print(build_installer(ROOT / "dist"))
