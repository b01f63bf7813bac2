"""The entry point. Commands load on demand, so a volunteer needs no coordinator's libraries."""

import gc
import importlib
import json
import os
import sys
from pathlib import Path
from typing import Any

import click

from shoal.errors import BadInput
from shoal.system.terminal import printable, shortened, without_secrets
from shoal.version import __version__

COMMANDS = {
    "up": "Start a whole cluster on this machine.",
    "chat": "Chat in the terminal.",
    "worker": "Lend this device.",
    "identity": "Export or import this device's identity, or get an API key with it.",
    "status": "Show coverage, prices, devices and versions.",
    "credits": "Show the volunteers' credit.",
    "model": "Make, import or publish a model.",
    "reference": "Answer requests on this machine alone.",
    "init": "Write the settings, secrets and certificates of a deployment.",
    "coordinator": "Run one coordinator of a deployment.",
    "fleet": "Invite devices to a closed fleet, or forget one that is gone.",
    "keys": "Manage the accounts' API keys.",
    "jobs": "Pause background responses and batches before an upgrade.",
    "devices": "List devices, with their addresses, speeds and offences.",
    "offenders": "List devices whose wrong results are in the ledger.",
    "ban": "Ban devices or addresses, or blank a public name.",
    "rotate": "Replace the admin key, the secret or the certificates.",
    "store": "Repair, upgrade, back up or restore the store.",
    "bench": "Play a scenario against a real cluster.",
    "family": "Print a scenario that is drawn from a seed.",
    "dilate": "Print a scenario in a slower world, to see what CPU costs it.",
    "simulate": "Play a scenario's fleet against the market, in virtual time.",
}

WORDS_VARIABLE = "SHOAL_WORDS"


class CommandError(click.ClickException):
    exit_code = 2


def _harmless(message: str) -> str:
    """It may quote a server, or a URL."""
    return printable(shortened(without_secrets(message)), keep="\n")


class Commands(click.Group):
    """Each command is the `command` of the module that has its name."""

    def list_commands(self, ctx: click.Context) -> list[str]:
        return list(COMMANDS)

    def get_command(self, ctx: click.Context, name: str) -> click.Command | None:
        if name not in COMMANDS:
            return None
        command: click.Command = importlib.import_module(f"shoal.cli.{name}").command
        return command

    def resolve_command(
        self, ctx: click.Context, args: list[str]
    ) -> tuple[str | None, click.Command | None, list[str]]:
        """`worker status` and its like do without the worker's libraries, which are slow to load."""
        if args[0] == "worker" and args[1:]:
            controls = importlib.import_module("shoal.cli.worker_controls").CONTROLS
            if args[1] in controls:
                return f"worker {args[1]}", controls[args[1]], args[2:]
        return super().resolve_command(ctx, args)

    def format_commands(self, ctx: click.Context, formatter: click.HelpFormatter) -> None:
        with formatter.section("Commands"):
            formatter.write_dl(list(COMMANDS.items()))

    def invoke(self, ctx: click.Context) -> Any:
        try:
            return super().invoke(ctx)
        except BadInput as error:
            raise CommandError(_harmless(str(error))) from None
        except click.UsageError:
            raise
        except click.ClickException as error:
            raise click.ClickException(_harmless(error.message)) from None
        except OSError as error:
            if error.filename is None:
                raise
            raise CommandError(f"cannot use {error.filename}: {error.strerror}") from None
        except ModuleNotFoundError as error:
            raise CommandError(
                f"this command needs '{error.name}': install shoal-moe with the extra 'coordinator'"
            ) from None


@click.group(cls=Commands)
@click.version_option(__version__)
def main() -> None:
    """Serve a mixture-of-experts model, bit for bit, on devices lent by strangers."""
    if not gc.isenabled():  # By `run`. The command's libraries are loaded now.
        gc.freeze()
        gc.enable()


def _private_words() -> list[str]:
    """Other users can read a command line, but no environment. So it starts anew without a link's key.

    Windows shows them neither.
    """
    if words := os.environ.pop(WORDS_VARIABLE, None):
        return list(json.loads(words))
    shown = [word.partition("#key=")[0] for word in sys.orig_argv]
    if shown != sys.orig_argv and sys.platform != "win32":
        os.execve(sys.executable, shown, os.environ | {WORDS_VARIABLE: json.dumps(sys.argv[1:])})
    return sys.argv[1:]


def run() -> None:
    """As a program. A short command would spend a quarter of its time on looking for garbage in libraries."""
    gc.disable()
    sys.argv[1:] = _private_words()
    for name in ("stdout", "stderr"):
        if getattr(sys, name) is None:  # As under `pythonw`.
            setattr(sys, name, Path(os.devnull).open("w", errors="replace"))  # noqa: SIM115
    main(prog_name="shoal")
