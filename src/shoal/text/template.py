"""Chat templates, with the settings and helpers that `transformers` gives them."""

import datetime
import functools
import json
import re
from typing import Any, NoReturn

import jinja2
from jinja2 import meta, nodes
from jinja2.ext import Extension
from jinja2.parser import Parser

from shoal.errors import BadInput
from shoal.model.format import ChatTemplate
from shoal.text.chat_types import Arguments
from shoal.text.exact_bounds import exact_json, has_exact
from shoal.text.steps import CHARACTERS_A_STEP, CountingEnvironment, spend

# Put inside whatever looks like a special token in a message, until the template's own have been
# found. It is a lone surrogate, which no valid text holds.
SHIELD = "\ud800"
_ESCAPED_SHIELD = re.compile(r"(\\\\)|\\ud800(?!\\ud[c-f])")


def with_shields_unescaped(quoted: str) -> str:
    """Of Python's or JSON's spelling of a string."""
    return _ESCAPED_SHIELD.sub(lambda found: found[1] or SHIELD, quoted)


class _Generation(Extension):
    """`{% generation %}` marks the assistant's text for training. In a prompt it is only a scope."""

    tags = {"generation"}  # noqa: RUF012 (Jinja declares it so.)

    def parse(self, parser: Parser) -> nodes.Node:
        line = next(parser.stream).lineno
        return nodes.Scope(parser.parse_statements(("name:endgeneration",), drop_needle=True), lineno=line)


def _environment() -> CountingEnvironment:
    environment = CountingEnvironment(
        trim_blocks=True, lstrip_blocks=True, extensions=["jinja2.ext.loopcontrols", _Generation]
    )
    environment.filters["tojson"] = _to_json
    return environment


@functools.lru_cache(maxsize=16)
def variables_taken(template: str) -> frozenset[str]:
    """Those that it may read without having set them."""
    return frozenset(meta.find_undeclared_variables(_environment().parse(template)))


def compile_template(chat: ChatTemplate) -> jinja2.Template:
    try:
        today = datetime.date.fromisoformat(chat.date)
        helpers = {"raise_exception": _raise_exception, "strftime_now": today.strftime}
        environment = _environment()
        return environment.from_string(
            environment.counting(chat.template), globals={**chat.variables, **helpers}
        )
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
    """Jinja's own filter escapes HTML and sorts keys. A call's arguments are JSON already."""
    if isinstance(value, Arguments):
        return str(value)
    if has_exact(value):
        return exact_json(value)
    text = json.dumps(value, ensure_ascii=ensure_ascii, indent=indent, separators=separators, **options)
    spend(len(text) // CHARACTERS_A_STEP)
    return with_shields_unescaped(text) if ensure_ascii else text
