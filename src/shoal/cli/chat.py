"""`shoal chat`: a chat in the terminal."""

import asyncio
import atexit
import contextlib
import importlib
import signal
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import click

from shoal.cli.numbers import Number
from shoal.cli.remote import ca_option, call, check_one_login, open_session, pasted_key, url_option
from shoal.client import DEFAULT_DEADLINE_S, MAX_DEADLINE_S, Attempt, Client, RequestFailed, SecondAnswer
from shoal.system.proxies import proxy_for
from shoal.system.terminal import printable, without_secrets
from shoal.wire import local_key
from shoal.wire.messages import Directory
from shoal.worker.machine import get_json
from shoal.worker.network import is_stranger, within_reach

NOTE_POLL_S = 0.2
NOTE_KEPT_S = 15.0
TERMINAL_LINE_BYTES = 4095  # Linux drops the rest of a line that it edits itself.
NOT_UTF8 = "the text is not UTF-8. Convert it first, for example with iconv"


@click.command("chat")
@click.argument("prompt", required=False)
@url_option
@ca_option
@click.option(
    "--key",
    envvar="SHOAL_API_KEY",
    show_envvar=True,
    type=pasted_key,
    metavar="KEY",
    help="An API key. That of your own `shoal up` on this machine is found.",
)
@click.option("--model", help="Where the cluster has several.")
@click.option("--system", help="A system prompt.")
@click.option("--max-tokens", type=int, help="Longest reply.")
@click.option("--temperature", type=Number(0, 2), help="[default: 1]")
@click.option("--seed", type=int, help="The same seed and messages give the same reply.")
@click.option(
    "--deadline",
    type=Number(0, MAX_DEADLINE_S, min_open=True),
    help=f"Seconds to allow for each reply.  [default: {DEFAULT_DEADLINE_S:g} since its last progress]",
)
@click.option("--verbose", "-v", is_flag=True, help="Show each reply's version, seed and digest.")
def command(
    prompt: str | None,
    url: str,
    ca: Path | None,
    key: str | None,
    system: str | None,
    deadline: float | None,
    verbose: bool,
    **sampling: float | str | None,
) -> None:
    """Answer PROMPT, or chat line by line until Ctrl-D. A reply survives the loss of its coordinator."""
    check_one_login(url, key)
    if found_key := None if key else asyncio.run(local_key.ask_for(local_key.by_address(url))):
        url, key = local_key.by_address(url), found_key
    directory = call("GET", f"{url}/v1/directory", ca, "coordinators")
    listed = [local_key.by_address(each) if found_key else each for each in directory["coordinators"]]
    urls = [url, *_safe_fallbacks(url, listed)]
    messages = [{"role": "system", "content": _checked(system)}] if system else []

    async def answer(body: dict[str, Any]) -> Attempt:
        attempts: list[Attempt] = []

        told: list[Attempt] = []

        def tell_failure() -> None:
            if len(told) < len(attempts) and (verbose or not any(each.pieces for each in attempts)):
                told[:] = attempts
                cause = printable(without_secrets(str(attempts[-1].error)))
                click.secho(f"[{cause} Trying again.]", dim=True, err=True)

        def note(attempt: Attempt) -> None:
            tell_failure()
            attempts.append(attempt)

        async def tell_long_waits() -> None:
            while True:
                await asyncio.sleep(NOTE_POLL_S)
                if attempts and (error := attempts[-1].error) and error.status in (429, 503):
                    tell_failure()

        async def vet(other: str) -> None:
            if found_key and await local_key.ask_for(other) != found_key:
                raise ConnectionError("your cluster no longer runs there")
            if other != url:
                its = await get_json(session, f"{other}/v1/directory", Directory)
                if its.trial_dispatchers is not None:
                    raise ConnectionError("the trial of a restore answers there")
                if is_stranger(other, its.cluster, directory.get("cluster", "")):
                    raise ConnectionError("another cluster answers there")

        explaining = [asyncio.create_task(each) for each in (_explain_silence(attempts), tell_long_waits())]
        try:
            async with open_session(ca) as session:
                client = Client(session, urls, key, proxy_for=proxy_for, vet=vet)
                return await client.complete(body, _show, deadline_s=deadline, on_attempt=note)
        finally:
            for task in explaining:
                task.cancel()

    for line in _lines() if prompt is None else [prompt]:
        messages.append({"role": "user", "content": _checked(line)})
        try:
            done = asyncio.run(answer({"messages": messages, **sampling}))
        except (RequestFailed, SecondAnswer) as error:
            lacks_key = isinstance(error, RequestFailed) and error.status == 401 and not key
            message = "this cluster needs an API key: give --key, or set SHOAL_API_KEY"
            raise click.ClickException(message if lacks_key else str(error)) from None
        click.echo()
        if done.finish_reason == "length":
            click.secho("[Cut off at its length limit.]", dim=True, err=True)
        if verbose and done.receipt:
            receipt = f"version {done.version}\nseed {done.receipt.seed}\ndigest {done.receipt.logits_digest}"
            click.secho(receipt, dim=True, err=True)
        messages.append({"role": "assistant", "content": done.text})


async def _explain_silence(attempts: list[Attempt]) -> None:
    shown = None
    while not any(attempt.pieces for attempt in attempts):
        if attempts and (note := attempts[-1].note) and note != shown:
            shown = note
            click.secho(f"[{printable(note)}]", dim=True, err=True)
            await asyncio.sleep(NOTE_KEPT_S)
        await asyncio.sleep(NOTE_POLL_S)


def _safe_fallbacks(url: str, listed: list[str]) -> list[str]:
    """None without TLS after one with it. And a cluster's loopback is ours only if `url` is on its list."""
    schemes = urlsplit(url).scheme, "https"
    return [each for each in within_reach(url, listed) if each != url and urlsplit(each).scheme in schemes]


def _checked(text: str) -> str:
    try:
        text.encode()
    except UnicodeEncodeError:
        raise click.ClickException(NOT_UTF8) from None
    return text


def _leave_editing_to_readline() -> None:
    """Between two prompts the terminal would itself edit, and cut, what is typed ahead."""
    import termios
    import tty

    def turn_editing_off(*_: object) -> None:
        modes = termios.tcgetattr(sys.stdin)
        modes[tty.LFLAG] &= ~termios.ICANON
        termios.tcsetattr(sys.stdin, termios.TCSANOW, modes)

    def suspend(*_: object) -> None:
        """Any thread may take SIGCONT, and readline then runs no handler until its line has ended."""
        signal.signal(signal.SIGTSTP, signal.SIG_DFL)
        signal.raise_signal(signal.SIGTSTP)
        signal.signal(signal.SIGTSTP, suspend)
        turn_editing_off()

    atexit.register(termios.tcsetattr, sys.stdin, termios.TCSANOW, termios.tcgetattr(sys.stdin))
    signal.signal(signal.SIGCONT, turn_editing_off)  # After Ctrl-Z, a shell turns it on again.
    signal.signal(signal.SIGTSTP, suspend)
    turn_editing_off()


def _lines() -> Iterator[str]:
    may_be_cut = sys.stdin.isatty() and sys.platform != "win32"
    if may_be_cut and sys.stdout.isatty():
        with contextlib.suppress(ImportError):
            importlib.import_module("readline")  # `input` then edits lines of any length.
            _leave_editing_to_readline()
            may_be_cut = False
    while True:
        try:
            line = input("> " if sys.stdin.isatty() else "")
        except EOFError:
            return
        except UnicodeDecodeError:
            raise click.ClickException(NOT_UTF8) from None
        if may_be_cut and len(_checked(line).encode()) >= TERMINAL_LINE_BYTES:
            raise click.ClickException("the terminal has cut this line. Give so long a text as PROMPT")
        if line.strip():
            yield line


def _show(text: str) -> None:
    click.echo(printable(text, keep="\n\t") if sys.stdout.isatty() else text, nl=False)
