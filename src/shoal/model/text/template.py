"""Chat templates, with the settings and helpers that `transformers` gives them."""

import datetime
import json
from typing import Any, NoReturn

import jinja2
from jinja2 import nodes
from jinja2.ext import Extension
from jinja2.parser import Parser
from jinja2.sandbox import ImmutableSandboxedEnvironment

from shoal.errors import BadInput
from shoal.model.format import ChatTemplate


class _Generation(Extension):
    """`{% generation %}` marks the assistant's text for training. In a prompt it is only a scope."""

    tags = {"generation"}  # noqa: RUF012 (Jinja declares it so.)

    def parse(self, parser: Parser) -> nodes.Node:
        line = next(parser.stream).lineno
        return nodes.Scope(parser.parse_statements(("name:endgeneration",), drop_needle=True), lineno=line)


def compile_template(chat: ChatTemplate) -> jinja2.Template:
    environment = ImmutableSandboxedEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols", _Generation]
    )
    environment.filters["tojson"] = _to_json
    try:
        today = datetime.date.fromisoformat(chat.date)
        helpers = {"raise_exception": _raise_exception, "strftime_now": today.strftime}
        return environment.from_string(chat.template, globals={**chat.variables, **helpers})
    except (jinja2.TemplateError, ValueError) as error:
        raise BadInput(f"the model's chat template is unusable: {error}") from None


def _raise_exception(message: str) -> NoReturn:
    raise jinja2.TemplateError(message)


def _to_json(
    value: Any,
    ensure_ascii: bool = False,
    indent: int | str | None = None,
    separators: Any = None,
    **options: Any,
) -> str:
    """Jinja's own filter escapes HTML and sorts keys."""
    return json.dumps(value, ensure_ascii=ensure_ascii, indent=indent, separators=separators, **options)
