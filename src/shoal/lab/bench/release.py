"""Whose code the coordinators run: the lab's own release, or another. Devices and chats stay the lab's."""

import os
import subprocess
import sys
from pathlib import Path

from shoal.errors import BadInput
from shoal.lab import guests

KERNELS = "model/_expert_kernels.*so", "model/_trunk_kernels.*so", "dispatch/_kernels.*so"

PRINT_PEER_TOKEN = """
import pathlib, sys
from shoal.config import settings, tls
print(tls.peer_security(settings.load_settings(pathlib.Path(sys.argv[1]))).token.hex())
"""


class Release:
    def __init__(self, folder: Path | None = None) -> None:
        """`folder` is another release's source, with its kernels built in place."""
        self._source = folder and folder / "src"
        if self._source and not (self._source / "shoal").is_dir():
            raise BadInput(f"{folder} is not a release's source: it has no src/shoal")
        if self._source and not all(any(self._source.glob(f"shoal/{kernels}")) for kernels in KERNELS):
            raise BadInput(
                f"its kernels are not built: run `python setup.py build_ext --inplace` in {folder}"
            )

    @property
    def prefix(self) -> list[str]:
        """Of a coordinator's command. Its Python and its libraries stay the lab's."""
        if not self._source:
            return []
        return ["env", f"PYTHONPATH={self._source}{os.pathsep}{Path(guests.__file__).parent}"]

    def guest(self, name: str) -> str:
        """The name by which its coordinators import one of `lab/guests`."""
        return name if self._source else f"{guests.__name__}.{name}"

    def peer_token(self, config: Path) -> bytes:
        """What its processes greet each other with. Releases differ in that, so that they never mix."""
        command = [*self.prefix, sys.executable, "-c", PRINT_PEER_TOKEN, str(config)]
        return bytes.fromhex(subprocess.check_output(command, text=True))
