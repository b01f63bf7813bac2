"""Which replies with tools or a schema are the same under every revision from 5 on.

Each of those revisions keeps the model's own token wherever its grammar allows it. So if they make the same
prompt, and the model's reply without any grammar is one that all of them allow, that reply is each one's.
Both tests here are narrow on purpose. Whoever raises the revision must keep them true.
"""

import codecs
import json
import re

from msgspec.structs import replace

from shoal.model.text.body import REVISION, Request
from shoal.model.text.constraints import Constraint, Shape
from shoal.model.text.conversation import warns_of_numbers
from shoal.model.text.dialect import LISTED, dialect_of
from shoal.model.text.fields import Json
from shoal.model.text.grammar import Vocabulary
from shoal.model.text.limits import outline
from shoal.model.text.markup import END_THINK, THINK
from shoal.model.text.reading import Reading
from shoal.model.text.request import Resolved
from shoal.model.text.sampler import Sampler

FIRST_REVISION = 5
_NOTES = {"description", "title", "default", "$schema"}
_KEYWORDS = {"object": {"properties", "required", "additionalProperties"}, "array": {"items"}}
_SCALARS = "string", "integer", "number", "boolean", "null"
_MOST_DEPTH, _MOST_KEYS, _LONGEST_ENUM, _LONGEST_SCHEMA = 4, 16, 200, 8000
_LAYOUTS: list[Json] = [{}, {"separators": (",", ":")}, {"indent": 2}, {"indent": 4}]
_ODD_IN_JSON = re.compile(r"\\[ubf]|\x7f|[0-9]e[-+][0-9]|[0-9.]{15}|-0\.0\b")
_PLAIN_KEY = re.compile(r"[\w -]{1,48}")
_LIKE_A_CALL = re.compile(r"[<{]|tool_call", re.IGNORECASE)


def has_same_prompt(request: Request, resolved: Resolved, vocabulary: Vocabulary, revision: int) -> bool:
    """Whether that revision is sure to have shown the model what this one does."""
    extras, text, grammar = request.extras, vocabulary.text, resolved.options.grammar
    functions = extras.tools.functions if extras.tools else []
    if not FIRST_REVISION <= revision <= REVISION:
        return False
    if request.stop or extras.continues or extras.options.logprobs is not None:  # These are read anew.
        return False
    if (extras.tools and extras.tools.is_required) or (grammar and Constraint.unpack(grammar).key_order):
        return False
    written = repr([request.messages, extras.variables, functions, extras.schema])
    if text.shield(written) != written or "x-exact-" in written:
        return False
    if extras.schema is not None:
        has_form = extras.may_call or outline(extras.schema).endswith("}")
        if extras.schema_description or dialect_of(text.chat_template) is LISTED or not has_form:
            return False
    schemas = filter(None, [extras.schema, *(function.parameters for function in functions)])
    are_plain = all(len(repr(schema)) <= _LONGEST_SCHEMA and _is_plain_object(schema) for schema in schemas)
    return are_plain and not warns_of_numbers(extras)


def is_same_reply(resolved: Resolved, vocabulary: Vocabulary, reply: list[int]) -> bool:
    """Of a whole reply that was drawn without its grammar. May take seconds."""
    options = resolved.options
    spoken = reply[:-1] if reply and reply[-1] in vocabulary.end_tokens(options) else reply
    spellings = list(map(vocabulary.spell, spoken))
    if not options.grammar:
        return b"<" not in b"".join(spellings)
    try:
        text = codecs.getincrementaldecoder("utf-8")().decode(b"".join(spellings))
    except UnicodeDecodeError:
        return False
    if not (all(spellings) and _is_plain_reply(text, Constraint.unpack(options.grammar), vocabulary.marks)):
        return False
    return Sampler(vocabulary, 0, 0, 0.0, 1.0, options.pack()).would_keep(reply)


def _is_plain_object(schema: Json) -> bool:
    """An enum is named otherwise in the prompt where keys are nested."""
    fields = schema.get("properties", {})
    if schema.get("type") != "object" or not isinstance(fields, dict):
        return False
    return _is_plain(schema, _MOST_DEPTH, may_have_enums="'properties'" not in repr(fields))


def _is_plain(schema: object, depth: int, may_have_enums: bool) -> bool:
    """It has types and keys, but no limits, choices or references."""
    if not (isinstance(schema, dict) and depth and (kind := schema.get("type")) in (*_KEYWORDS, *_SCALARS)):
        return False
    keywords = schema.keys() - _NOTES - {"type"}
    if kind == "string" and keywords == {"enum"} and isinstance(words := schema["enum"], list):
        are_words = all(isinstance(word, str) for word in words) and 0 < len(set(words)) == len(words)
        return may_have_enums and are_words and len(json.dumps(words)) <= _LONGEST_ENUM
    if not keywords <= _KEYWORDS.get(str(kind), set()):
        return False
    if kind == "array":
        return _is_plain(schema.get("items"), depth - 1, False)
    fields, required = schema.get("properties", {}), schema.get("required", [])
    return (
        isinstance(fields, dict)
        and isinstance(required, list)
        and len(fields) <= _MOST_KEYS
        and all(map(_PLAIN_KEY.fullmatch, fields))
        and sum(key in required for key in fields) == len(required)
        and schema.get("additionalProperties", False) is False
        and all(_is_plain(inner, depth - 1, may_have_enums) for inner in fields.values())
    )


def _is_plain_reply(text: str, constraint: Constraint, marks: tuple[str, ...]) -> bool:
    """After any thought: words, or JSON, or calls as the model is shown them."""
    markup, thought = constraint.markup, ""
    if markup.thinking == "begun":
        thought, _, text = text.partition(END_THINK)
    elif markup.thinking == "may" and text.startswith(THINK):
        thought, _, text = text.removeprefix(THINK).partition(END_THINK)
    words, opener, calls = text.partition(constraint.dialect.openers[0])
    if any(mark in thought + words for mark in marks):
        return False
    if opener:
        return (markup.calls_anywhere or not words) and _are_plain_calls(opener + calls, constraint)
    if constraint.content:
        return _is_plain_json(words.removeprefix("\n\n" if thought else ""), constraint.content)
    return bool(constraint.tools) or not _LIKE_A_CALL.search(thought + words)


def _are_plain_calls(text: str, constraint: Constraint) -> bool:
    if not constraint.tools or constraint.dialect.style == "xml":
        return False
    reading = Reading(replace(constraint.markup, thinking="no"), has_json_content=False)
    reading.feed(text)
    reading.finish()
    calls = list(zip(reading.names, reading.arguments, strict=True))
    return (
        bool(calls)
        and text == constraint.dialect.write(calls, str)
        and all(_is_plain_json(arguments, constraint.tools.get(name)) for name, arguments in calls)
    )


def _is_plain_json(text: str, shape: Shape | None) -> bool:
    try:
        value = json.loads(text)
    except (ValueError, RecursionError):
        return False
    if not (shape and _has_listed_keys(value, shape.schema)):
        return False
    spellings = (json.dumps(value, ensure_ascii=False, **layout) for layout in _LAYOUTS)
    return text in spellings and "<" not in text and not _ODD_IN_JSON.search(text)


def _has_listed_keys(value: object, schema: Json) -> bool:
    """And no others, in the schema's order."""
    if isinstance(value, list):
        return "items" in schema and all(_has_listed_keys(each, schema["items"]) for each in value)
    if not isinstance(value, dict):
        return True
    fields = {key: inner for key, inner in schema.get("properties", {}).items() if key in value}
    return list(fields) == list(value) and all(_has_listed_keys(value[key], fields[key]) for key in fields)
