"""Builds volunteers' wheels in dist/, on one Linux machine. Arguments name systems; the default is all.

Each has the experts' kernels, for Python 3.11 and later. Zig compiles them, against conda-forge's headers.
A coordinator needs more kernels, and is installed from source.
"""

import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple
from zipfile import ZipFile

from wheel.wheelfile import WheelFile

ROOT = Path(__file__).resolve().parents[1]
UV, ZIG = (sys.executable, "-m", "uv"), (sys.executable, "-m", "ziglang")
SOURCES = sorted((ROOT / "src/shoal/model/native").glob("expert_*.c"))
# As in setup.py. Fused multiply-adds would change the bits.
FLAGS = ["-O3", "-ffp-contract=off", "-fno-math-errno", "-fno-trapping-math", "-fvisibility=hidden"]
FLAGS += ["-DPy_LIMITED_API=0x030b0000", "-shared", "-s"]


class System(NamedTuple):
    zig: str
    wheel: str
    headers: str  # conda-forge's name for a system that has them.


SYSTEMS = {
    "linux-x86": System("x86_64-linux-gnu.2.17", "manylinux_2_17_x86_64", "linux-64"),
    "linux-arm": System("aarch64-linux-gnu.2.17", "manylinux_2_17_aarch64", "linux-aarch64"),
    "macos-x86": System("x86_64-macos.11.0", "macosx_11_0_x86_64", "osx-64"),
    "macos-arm": System("aarch64-macos.11.0", "macosx_11_0_arm64", "osx-arm64"),
    "windows-x86": System("x86_64-windows-gnu", "win_amd64", "win-64"),
    "windows-arm": System("aarch64-windows-gnu", "win_arm64", "win-64"),
}


def run(*command: object, **environment: str) -> None:
    subprocess.run(list(map(str, command)), env=os.environ | environment, check=True)


def fetch(prefix: Path, system: str, *packages: str) -> Path:
    options = "--quiet", "--yes", "--no-pyc", "--channel", "conda-forge"
    run("micromamba", "create", *options, "--prefix", prefix, "--platform", system, *packages)
    return prefix


def build_plain_wheel(folder: Path) -> Path:
    run(*UV, "build", "--quiet", "--out-dir", folder, ROOT, CC="false")  # The kernels are optional.
    (wheel,) = folder.glob("*.whl")
    return wheel


def make_import_library(system: str, python: Path) -> Path:
    """conda-forge has one only for x86-64."""
    names = sorted(set(re.findall(rb"__imp_(_?Py\w+)", (python / "libs/python3.lib").read_bytes())))
    (exports := python / "python3.def").write_bytes(b"\n".join([b"LIBRARY python3.dll", b"EXPORTS", *names]))
    machine = "arm64" if system.endswith("arm") else "i386:x86-64"
    run(*ZIG, "dlltool", "-m", machine, "-d", exports, "-l", python / "stable.lib")
    return python / "stable.lib"


def compile_kernels(system: str, python: Path) -> Path:
    headers = next(python.rglob("Python.h")).parent
    built, linking = python / "_expert_kernels.abi3.so", []
    if system.startswith("windows"):
        built, linking = python / "_expert_kernels.pyd", [make_import_library(system, python)]
    elif system.startswith("macos"):
        linking = ["-Wl,-undefined,dynamic_lookup"]
    run(
        *ZIG,
        "cc",
        "-target",
        SYSTEMS[system].zig,
        *FLAGS,
        "-isystem",
        headers,
        *SOURCES,
        *linking,
        "-o",
        built,
    )
    return built


def add_kernels(plain: Path, kernels: Path, system: str, out: Path) -> Path:
    tag = f"cp311-abi3-{SYSTEMS[system].wheel}"
    name, version, *_ = plain.name.split("-")
    path = out / f"{name}-{version}-{tag}.whl"
    with ZipFile(plain) as source, WheelFile(path, "w") as wheel:
        wheel.write(str(kernels), f"shoal/model/{kernels.name}")
        for entry in source.infolist():
            if not entry.filename.endswith((".dist-info/RECORD", ".dist-info/WHEEL")):
                wheel.writestr(entry, source.read(entry))
        about = f"Wheel-Version: 1.0\nGenerator: shoal\nRoot-Is-Purelib: false\nTag: {tag}\n"
        wheel.writestr(f"{wheel.dist_info_path}/WHEEL", about)
    return path


def build_wheels(systems: list[str], out: Path) -> list[Path]:
    out.mkdir(exist_ok=True)
    with tempfile.TemporaryDirectory() as scratch, ThreadPoolExecutor() as pool:
        plain = pool.submit(build_plain_wheel, Path(scratch, "plain"))
        pythons = [
            fetch(Path(scratch, each), SYSTEMS[each].headers, "--no-deps", "python=3.11") for each in systems
        ]
        built = zip(systems, pool.map(compile_kernels, systems, pythons), strict=True)
        return [add_kernels(plain.result(), kernels, system, out) for system, kernels in built]


if __name__ == "__main__":
    if unknown := set(sys.argv[1:]) - set(SYSTEMS):
        sys.exit(f"{', '.join(unknown)} is none of {', '.join(SYSTEMS)}")
    print(*build_wheels(sys.argv[1:] or list(SYSTEMS), ROOT / "dist"), sep="\n")
