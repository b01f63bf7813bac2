"""The grammar that holds a reply to its schema and its tools' parameters."""

import json
from collections.abc import Sequence

from shoal.model.text.body import Tools
from shoal.model.text.chat_types import Function
from shoal.model.text.dialect import Dialect
from shoal.model.text.fields import Json
from shoal.model.text.markup import END_THINK, THINK, Markup

# Without forcing, a mask is just the tokens that keep the text valid, and the model splits it as it likes.
_HEAD = ['%llguidance {"no_forcing": true}', r"TEXT: /(.|\n)*/"]
# Free white space would let a model pad its JSON until it runs out of tokens.
_STYLE = {"whitespace_flexible": False, "item_separator": ", ?", "key_separator": ": ?"}
_NO_PARAMETERS = {"additionalProperties": False}


def reply_grammar(
    schema: Json | None, tools: Tools | None, dialect: Dialect, markup: Markup, special: dict[str, int]
) -> str:
    """`special` has the marks that are special tokens. A model may also spell one out."""
    if schema is None and tools is None:
        return ""
    rules = [] if tools is None else _call_rules(tools, dialect)
    if markup.calls_anywhere:
        rules += ["start: TEXT | preface calls", *_text_until("preface", markup.openers, special)]
        return "\n".join(_HEAD + rules)
    answers = [] if tools is None else [f"{_any_of(markup.openers, special)} calls"]
    if schema is not None and not (tools and tools.is_required):
        answers.append(_json(schema, is_strict=True))
    thinking = {
        "no": "",
        "may": f"({_any_of([THINK], special)} thought /\\n\\n?/?)?",
        "begun": "thought /\\n\\n?/?",
    }[markup.thinking]
    rules += [f"start: {thinking} answer", f"answer: {' | '.join(answers)}"]
    return "\n".join(_HEAD + rules + _text_until("thought", [END_THINK], special))


def _call_rules(tools: Tools, dialect: Dialect) -> list[str]:
    first, between, last = map(json.dumps, (dialect.first, dialect.between, dialect.last))
    more = f"({between} call)*" if tools.is_parallel else ""
    calls = [_call(function) for function in tools.functions if function.name in tools.callable]
    return [f"calls: {first} call {more} {last}", f"call: {' | '.join(calls)}"]


def _call(function: Function) -> str:
    head = json.dumps(f'{{"name": "{function.name}", "arguments": ')
    parameters = (function.parameters or _NO_PARAMETERS) | {"type": "object"}
    return f'{head} {_json(parameters, is_strict=bool(function.strict))} "}}"'


def _json(schema: Json, is_strict: bool) -> str:
    """Only a strict schema is refused for a keyword that can't be enforced."""
    return "%json " + json.dumps(schema | {"x-guidance": _STYLE | {"lenient": not is_strict}})


def _any_of(marks: Sequence[str], special: dict[str, int]) -> str:
    terms = [f"<[{special[mark]}]>" if mark in special else json.dumps(mark) for mark in marks]
    return f"({' | '.join(terms)})"


def _text_until(rule: str, marks: Sequence[str], special: dict[str, int]) -> list[str]:
    by_token = "".join(f" | TEXT <[{special[mark]}]>" for mark in marks if mark in special)
    return [f"{rule}: {rule}_spelled{by_token}", f"{rule}_spelled[lazy]: TEXT {_any_of(marks, {})}"]
