"""No option or setting takes a number that is not finite."""

import click
import msgspec
import pytest

from shoal.cli.main import main
from shoal.config.settings import Settings, parse_assignments, parse_settings
from shoal.errors import BadInput

pytestmark = pytest.mark.parametrize("text", ["nan", "-nan", "inf", "-inf", "1e999"])


def parameters(command):
    yield from command.params
    if isinstance(command, click.Group):
        for name in command.list_commands(None):
            yield from parameters(command.get_command(None, name))


def test_no_option_takes_it(text):
    def takes_it(parameter):
        try:
            return isinstance(parameter.type.convert(text, parameter, None), float)
        except click.UsageError:
            return False

    options = [each for each in parameters(main) if not isinstance(each.type, click.File)]
    assert "up_mbit" in [each.name for each in options]
    assert [each.name for each in options if takes_it(each)] == []


def test_no_setting_takes_it(text, tmp_path):
    least = {"name": "a", "dir": "data", "secret_file": "secret"}
    assert parse_settings(least, tmp_path)
    for field in msgspec.structs.fields(Settings):
        with pytest.raises(BadInput, match=field.name):
            parse_settings(least | parse_assignments([f"{field.name}={text}"]), tmp_path)
