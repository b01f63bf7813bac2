"""The command that upgrades this very installation. It comes from here, never from a cluster."""

import json
import shlex
import subprocess
import sys
from importlib import metadata
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import url2pathname

PACKAGE, SETUP = "shoal-moe", "shoal-setup.exe"


def command_line(*words: str) -> str:
    return subprocess.list2cmdline(words) if sys.platform == "win32" else shlex.join(words)


def upgrade_command() -> str:
    """From where pip says that it got the package."""
    if metadata.distribution(PACKAGE).read_text("INSTALLER") == SETUP:
        return f"THE-NEW-{SETUP}"
    if Path(sys.prefix, "uv-receipt.toml").exists():  # It has no pip.
        return "uv tool install --reinstall THE-NEW-WHEEL"
    install = sys.executable, "-m", "pip", "install", "--upgrade"
    origin = json.loads(metadata.distribution(PACKAGE).read_text("direct_url.json") or "{}")
    if "vcs_info" in origin:
        source = f"{origin['vcs_info']['vcs']}+{origin['url']}"
        source += f"@{revision}" if (revision := origin["vcs_info"].get("requested_revision")) else ""
        source += f"#subdirectory={folder}" if (folder := origin.get("subdirectory")) else ""
        return command_line(*install, source)
    if "dir_info" in origin:
        clone = url2pathname(urlsplit(origin["url"]).path)
        editable = ["--editable"] if origin["dir_info"].get("editable") else []
        pull = [command_line("git", "-C", clone, "pull")] if Path(clone, ".git").exists() else []
        return " && ".join([*pull, command_line(*install, *editable, clone)])
    return command_line(*install, "THE-NEW-WHEEL" if origin else PACKAGE)
