"""`shoal dilate`"""

from pathlib import Path

import click
import tomli_w

from shoal.cli.numbers import Number
from shoal.cli.paths import GivenPath
from shoal.lab.dilation import dilate
from shoal.lab.scenario import load_scenario

_POSITIVE = Number(0, min_open=True)


@click.command()
@click.argument("scenario_file", metavar="SCENARIO", type=GivenPath())
@click.argument("factor", type=_POSITIVE)
@click.option("--duration", type=_POSITIVE, help="Seconds to time, of the slower world's. Later events go.")
def command(scenario_file: Path, factor: float, duration: float | None) -> None:
    """Print SCENARIO in a world that is FACTOR times slower, which is the same as quicker processors.

    Divide its report's times by FACTOR, and multiply its rates by it. That shows what a policy would
    give if CPU were cheap. It is a diagnosis, and never a result.
    """
    click.echo(tomli_w.dumps(dilate(load_scenario(scenario_file), factor, duration)), nl=False)
