"""`shoal simulate`"""

import json
from pathlib import Path
from typing import TextIO

import click

from shoal.cli.paths import GivenPath
from shoal.lab.baselines.naive_placement import NaiveMarket
from shoal.lab.bench.verdict import missed_limits
from shoal.lab.scenario import load_scenario
from shoal.lab.simulator.simulation import Simulation
from shoal.market.market import Market

MARKETS = {"market": Market, "naive": NaiveMarket}


@click.command()
@click.argument("scenario_path", metavar="SCENARIO", type=GivenPath())
@click.option("--report", type=click.File("w", lazy=False), help="Write the figures to this file, as JSON.")
@click.option("--placement", type=click.Choice(list(MARKETS)), default="market", show_default=True)
@click.option("--compare", is_flag=True, help="Show naive placement's figures beside them.")
@click.option("--seed", type=int, help="Replaces the scenario's.")
def command(
    scenario_path: Path, report: TextIO | None, placement: str, compare: bool, seed: int | None
) -> None:
    """Play a scenario's fleet and events against the real market, in virtual time and without chats.

    Exits with 1 if a limit in the scenario is missed. Limits on figures that need chats are not judged.
    """
    scenario = load_scenario(scenario_path, seed=seed)
    names = dict.fromkeys([placement, "naive"] if compare else [placement])
    columns = {name: Simulation(scenario, MARKETS[name]).run() for name in names}
    figures = columns[placement]
    click.echo(f"{'':28}" + "".join(f"{name:>14}" for name in columns))
    for field in figures:
        cells = (
            "-" if column.get(field) is None else f"{column[field]:,.10g}" for column in columns.values()
        )
        click.echo(f"{field:28}" + "".join(f"{cell:>14}" for cell in cells))
    if figures["rolled_out_at_s"] is None:
        click.echo("The last version had not begun to serve when the run ended.")
    if report:
        report.write(json.dumps(figures, indent=2) + "\n")
    if unjudged := sorted((scenario.expect.max | scenario.expect.min).keys() - figures.keys()):
        click.echo(f"not judged here: {', '.join(unjudged)}")
    if missed := missed_limits(figures, scenario.expect):
        click.echo("\n".join(missed))
        raise SystemExit(1)
