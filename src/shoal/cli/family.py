"""`shoal family`"""

import click
import tomli_w

from shoal.cli.numbers import Number
from shoal.lab.family import draw_scenario
from shoal.lab.simulator.cases import draw_case


@click.command()
@click.argument("seed", type=click.IntRange(0, 2**62, max_open=True))
@click.option(
    "--load",
    type=Number(0, 100, min_open=True),
    default=0.5,
    show_default=True,
    help="Demand, as a share of what the fleet's uplinks could carry.",
)
@click.option("--bursts", is_flag=True, help="Add a burst of long prompts, and then a wave of new chats.")
@click.option("--market", is_flag=True, help="Draw one of the market's cases instead, with its own load.")
def command(seed: int, load: float, bursts: bool, market: bool) -> None:
    """Print a small scenario with a model shape, fleet and traffic that are drawn from SEED.

    Each runs on eight cores in three minutes.
    """
    click.echo(tomli_w.dumps(draw_case(seed) if market else draw_scenario(seed, load, bursts)), nl=False)
