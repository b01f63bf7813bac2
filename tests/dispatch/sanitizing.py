"""The kernels on a dispatcher's path, built with AddressSanitizer and UBSan, on bad arguments and results.

For more seeds than the test plays:

    python -m tests.dispatch.sanitizing FIRST_SEED LAST_SEED
"""

import os
import subprocess
import sys
import sysconfig
import tempfile
from concurrent.futures import ThreadPoolExecutor
from importlib.util import module_from_spec, spec_from_file_location
from pathlib import Path

ROOT = Path(__file__).parents[2]
SOURCES = {
    "shoal.model._expert_kernels": "src/shoal/model/native/expert_*.c",
    "shoal.dispatch._kernels": "src/shoal/dispatch/native/*.c",
    "shoal.wire._stream": "src/shoal/wire/native/*.c",
}
SANITIZERS = ["-fsanitize=address,undefined,float-cast-overflow", "-fno-sanitize-recover=all"]
GCC = ["gcc", "-O1", "-g1", "-fPIC", "-ffp-contract=off", "-I", sysconfig.get_path("include"), *SANITIZERS]


def build(folder):
    def compile_one(source):
        subprocess.run([*GCC, "-c", source, "-o", folder / f"{source.stem}.o"], check=True)
        return folder / f"{source.stem}.o"

    with ThreadPoolExecutor(4) as threads:
        objects = {name: threads.map(compile_one, ROOT.glob(pattern)) for name, pattern in SOURCES.items()}
        for name, its_objects in objects.items():
            subprocess.run([*GCC, "-shared", *its_objects, "-o", folder / f"{name}.so"], check=True)


def run(folder, first_seed, last_seed, **options):
    """In a process of its own, since the sanitizer's library must be the first that is loaded."""
    library = subprocess.check_output(["gcc", "-print-file-name=libasan.so"], text=True).strip()
    settings = {"LD_PRELOAD": library, "PYTHONMALLOC": "malloc", "ASAN_OPTIONS": "detect_leaks=0"}
    command = [sys.executable, "-m", "tests.dispatch.sanitizing", str(first_seed), str(last_seed), folder]
    return subprocess.run(command, cwd=ROOT, env=os.environ | settings, text=True, **options)


def _fuzz_with_the_builds_in(folder, seeds):
    for name in SOURCES:
        sys.modules[name] = module_from_spec(spec_from_file_location(name, folder / f"{name}.so"))
    from tests.dispatch import kernel_fuzzing

    assert {Path(each.__file__).parent for each in kernel_fuzzing.MODULES} == {folder}
    for seed in seeds:
        print(f"seed {seed}: {kernel_fuzzing.fuzz(seed)} bad calls were refused", flush=True)


if __name__ == "__main__":
    first, last = map(int, sys.argv[1:3])
    if sys.argv[3:]:
        _fuzz_with_the_builds_in(Path(sys.argv[3]), range(first, last + 1))
    else:
        with tempfile.TemporaryDirectory() as scratch:
            build(Path(scratch))
            sys.exit(run(scratch, first, last).returncode)
