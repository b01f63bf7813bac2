"""`shoal jobs`: pause background responses and batches before an upgrade."""

import click

from shoal.cli.keys import Send, as_admin


def _report(send: Send, method: str) -> None:
    now = send(method, "job-pause", "paused")
    click.echo(
        f"{'Paused' if now['paused'] else 'Not paused'}. Responses: {now['running']} running, "
        f"{now['waiting']} waiting. Unfinished batches: {now['batches']}."
    )


@click.group("jobs")
def command() -> None:
    """Pause background responses and batches before an upgrade."""


@command.command()
@as_admin
def pause(send: Send) -> None:
    """Start no more jobs. Those that have begun finish, and new ones are accepted and wait.

    Their deadlines still run. The pause ends with `resume`, or once another release runs.
    """
    _report(send, "POST")


@command.command()
@as_admin
def resume(send: Send) -> None:
    """Let the waiting jobs start."""
    _report(send, "DELETE")


@command.command()
@as_admin
def status(send: Send) -> None:
    """Say whether jobs are paused, and how many have not ended."""
    _report(send, "GET")
