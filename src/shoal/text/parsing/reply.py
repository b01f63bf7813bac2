"""Compiles a whole reply's grammar: its thinking, then text, JSON or calls."""

import contextlib
import functools
import re
from collections import defaultdict
from collections.abc import Callable, Sequence
from typing import NamedTuple

from llguidance import LLMatcher, LLTokenizer
from msgspec.structs import replace

from shoal.text.constraints import Constraint
from shoal.text.envelope import STRAY_KEY
from shoal.text.markup import END_THINK, NO_CALL, NO_CALLS, NO_NAME, THINK, XML_TAG
from shoal.text.parameters import Tags
from shoal.text.parsing.parameters import Parameters
from shoal.text.parsing.values import LOOSE_PUNCTUATION, PUNCTUATION, Values
from shoal.text.schema.rules import LIMITS, Rules, TooIntricate, Unsupported, exactly
from shoal.text.schema.schemas import Document
from shoal.text.schema.strings import Strings
from shoal.text.shapes import Shape

_UNSPACED = re.compile(r'<[^>]+>|"[^"]*"|`+\w*|[\w.:/-]+|\S')  # A mark, a string, a fence or a name.
_FENCE = r"/```(json|JSON)? ?\r?\n/"
_STRAY_VALUE = Shape({"maxItems": 0, "maxProperties": 0}, True)  # A larger may hold arguments.


class Matchers(NamedTuple):
    reply: LLMatcher
    # Of a reply that may end in calls without closing its thought. It only adds places to end.
    open_thought: LLMatcher | None = None


def compile_reply(constraint: Constraint, tokens: LLTokenizer) -> Matchers:
    """Raises `Unsupported`, but not for the schema of a tool that is not strict."""
    if not (constraint.is_loose or all(shape.is_strict for shape in constraint.tools.values())):
        with contextlib.suppress(Unsupported, TooIntricate):  # Only a schema can lead a toy to a call's end.
            strict = {name: Shape(shape.schema, True) for name, shape in constraint.tools.items()}
            return _compile(replace(constraint, tools=strict), tokens)
    try:
        return _compile(constraint, tokens)
    except TooIntricate as error:
        raise Unsupported(str(error)) from None


def _compile(constraint: Constraint, tokens: LLTokenizer) -> Matchers:
    grammar = _ReplyGrammar(constraint)
    return Matchers(*(_matcher(text, tokens) for text in grammar.texts()))


def _matcher(grammar: str, tokens: LLTokenizer) -> LLMatcher:
    matcher = LLMatcher(tokens, grammar, log_level=0, limits=LIMITS)
    if matcher.is_error():
        raise Unsupported(matcher.get_error().splitlines()[0])
    return matcher


def _possible(rule: str | None) -> str:
    if not rule:
        raise Unsupported("no value can meet it")
    return rule


class _ReplyGrammar:
    def __init__(self, constraint: Constraint) -> None:
        self._constraint, self._rules = constraint, Rules()
        self._strings = Strings(self._rules, is_loose=constraint.is_loose)
        self._readers: dict[int, Values] = {}  # By the shape's id.
        punctuation = LOOSE_PUNCTUATION if constraint.is_loose else PUNCTUATION
        for name, body in (punctuation | {"TEXT": r"/(.|\n)*/"}).items():
            self._rules.define(name, body)

    def texts(self) -> list[str]:
        """One for each of the `Matchers`."""
        constraint = self._constraint
        starts = [self._free_start() if self._is_free() else self._held_start()]
        if constraint.tools and constraint.markup.thinking != "no":
            starts.append(self._words(lambda _: self._calls()))
        return [f"{self._rules.text()}\nstart: {start}" for start in starts]

    def _is_free(self) -> bool:
        constraint = self._constraint
        return bool(constraint.markup.calls_anywhere) or not (constraint.content or constraint.tools)

    def _free_start(self) -> str:
        """Its content is any text."""
        constraint, markup = self._constraint, self._constraint.markup
        if constraint.tools:
            answer = self._words(lambda _: self._calls(self._after_calls()))
        else:
            # A mark that could be XML is left to `stray_calls`, which sees whether a call follows.
            marks = " | ".join(
                exactly(mark) for mark in constraint.dialect.marks if not XML_TAG.fullmatch(mark)
            )
            answer = self._rules.terminal(f"TEXT & ~(TEXT ({marks}) TEXT)") if marks else "TEXT"
        if markup.thinking == "no":
            return answer
        thought = f"({self._text_until([END_THINK])} ({answer}){'' if constraint.tools else ' | TEXT'})"
        if markup.thinking == "may":
            thought = f"{self._opening_of_thought()} {thought} | {answer}"
        return thought

    def _held_start(self) -> str:
        constraint, markup = self._constraint, self._constraint.markup
        thought = self._text_until([END_THINK])
        if markup.has_preface:
            thinking = {"no": "", "may": f"({self._opening_of_thought()} {thought})?", "begun": thought}
            return f"{thinking[markup.thinking]} {self._preface()}"
        answers = [f"{self._opener} {self._calls(self._after_calls())}"] if constraint.tools else []
        if constraint.content:
            answers.append(self._content(constraint.content))
        thinking = {"no": "", "may": f"(SPACE? {exactly(THINK)} {thought})?", "begun": thought}
        return f"{thinking[markup.thinking]} SPACE? ({' | '.join(answers)})"

    @property
    def _opener(self) -> str:
        return f"({' | '.join(map(exactly, self._constraint.markup.openers))})"

    @property
    def _is_keyed(self) -> bool:
        """No bracket or tag stands between an opener and the tool's name."""
        return self._constraint.dialect.style == "keyed"

    def _opening_of_thought(self) -> str:
        name = self._rules.new_name()
        self._rules.define(f"{name}[lazy]", rf"/[\s\x1c-\x1f]*/ {exactly(THINK)}")
        return name

    def _preface(self) -> str:
        """Any words, and then calls or the answer."""
        content, brackets = self._constraint.content, self._constraint.markup.brackets
        text = self._rules.terminal(f"/[^{re.escape(brackets)}]*/") if content else "TEXT"
        ends = [f"{text}? {self._content(content)}"] if content else []
        return self._words(lambda _: self._calls(self._after_calls()), text, ends)

    def _content(self, shape: Shape) -> str:
        value, rules = self._json(shape), self._rules
        if not self._constraint.is_loose:
            return f"{value} SPACE?"
        stops = " | ".join(map(exactly, self._constraint.stops))
        end = rules.terminal('SPACE ("```" SPACE)?' + (f" (({stops}) TEXT)?" if stops else ""))
        fence = "" if self._constraint.markup.has_preface else rules.terminal(f"{_FENCE} SPACE") + "?"
        return f"{fence} {value} {end}?"

    def _words(self, calls: Callable[[str], str], text: str = "TEXT", ends: Sequence[str] = ("TEXT",)) -> str:
        """Text and calls, or else one of the `ends`. The calls' rule is made from the name of this one."""
        openers, name = self._constraint.markup.openers, self._rules.new_name()
        opener = self._text_until(openers, text)
        may_end = "?" * ("TEXT" in ends)
        ways = [*ends, f"{opener} {calls(name)}"]
        if self._constraint.is_loose and self._is_keyed:
            ways.append(f"{opener} (/{NO_NAME}/ {name}{may_end}){may_end}")
        elif self._constraint.is_loose:
            ways.append(f"{opener} /{NO_CALLS}/ {name}{may_end}")
            if tags := list(filter(XML_TAG.fullmatch, openers)):
                more = f"/{NO_CALL}/ {name}"
                ways.append(
                    self._text_until(tags, text) + (rf" ({more}? | /[ \t\r\n]+/)?" if may_end else f" {more}")
                )
        self._rules.define(name, " | ".join(ways))
        return name

    def _after_calls(self) -> str:
        constraint = self._constraint
        if not constraint.is_loose:
            return ""
        if not constraint.may_add_words:
            return "" if constraint.is_parallel else f"{self._opener}?"
        undecided = r"/[ \t\r\n]*(<|\[[ \t\r\n]*)|[ \t\r\n]+/?"  # Where a second call shows, it may end.
        undecided = "" if self._is_keyed else undecided
        return (
            self._words(lambda words: self._calls(f"{words}?") if constraint.is_parallel else undecided) + "?"
        )

    def _calls(self, then: str = "") -> str:
        """Where only one is wanted, the reply may end as the second begins."""
        constraint, dialect, call = self._constraint, self._constraint.dialect, self._call
        first, between, last = map(self._spaced, (dialect.first, dialect.between, dialect.last))
        # The lexer never goes back. So if each call closes itself, a "<" after it is left to the words.
        stands_alone = bool(then) and constraint.may_add_words and dialect.between.startswith(dialect.last)
        more = f"({between} {call})*" if constraint.is_parallel and not stands_alone else ""
        if not constraint.is_loose:
            return f"{first} {call} {more} {last}"
        ends = [f"{between}? {last} {then}" if dialect.between.strip() == "," else f"{last} {then}"]
        if not (constraint.is_parallel or stands_alone):
            mark, closed, _ = dialect.before_name.partition(">")
            ends.append(self._spaced(dialect.between + (mark + closed if closed else "")))
        if dialect.tags and not dialect.after_arguments:  # Its closing tag begins whatever comes next.
            return f"{first} {call} {more} ({' | '.join(ends)} | {self._spaced(dialect.tags.closing)})"
        return f"{first} {call} {more} ({' | '.join(ends)})?"

    @functools.cached_property
    def _call(self) -> str:
        constraint, dialect = self._constraint, self._constraint.dialect
        arguments = {
            name: self._parameters(name, shape, dialect.tags) if dialect.tags else self._json(shape)
            for name, shape in constraint.tools.items()
        }
        if dialect.style == "json":
            calls = self._in_envelopes(arguments)
        else:
            calls = [f"{self._head(name)} {rule}" for name, rule in arguments.items()]
        return self._rules.rule(f"({' | '.join(calls)}) {self._spaced(dialect.after_arguments)}")

    def _head(self, name: str) -> str:
        dialect = self._constraint.dialect
        if self._is_keyed:
            return exactly(name)
        if dialect.style != "numbered":
            return self._spaced(dialect.head(name))
        mark, prefix = dialect.before_name.split(">")
        named = f"SPACE {exactly(mark + '>')} SPACE {exactly(f'{prefix}{name}:')} /[0-9]{{1,9}}/"
        return self._rules.terminal(f"{named} {self._spaced(dialect.before_arguments)}")

    def _parameters(self, name: str, shape: Shape, tags: Tags) -> str:
        read_as, order, schema = (
            self._constraint.markup.parameters[name],
            self._constraint.key_order,
            shape.schema,
        )
        if not shape.is_strict:  # Its keys are still read by their types.
            keys = [key for key in read_as if set(tags.not_in_keys).isdisjoint(key)]
            schema = {"type": "object", "properties": dict.fromkeys(keys, True)}
        document = Document(schema, True, self._rules)
        inner = Values(document, self._rules, self._strings, order, self._constraint.is_loose)
        parameters = Parameters(document, self._rules, order, inner, tags, read_as)
        parameters.may_repeat_keys = self._constraint.is_loose and not shape.is_strict
        return _possible(parameters.meeting([schema]))

    def _in_envelopes(self, arguments: dict[str, str]) -> list[str]:
        """A name and arguments in either order, up to the closing brace. `doubt_about` judges any more."""
        rules, opening, names_by_rule = self._rules, self._spaced("{"), defaultdict(list)
        for name, rule in arguments.items():
            names_by_rule[rule].append(exactly(f'"{name}"'))
        key = rules.terminal(f"""{exactly('"arguments"')} SPACE ":" SPACE""")
        own = rules.either(map(exactly, ['"name"', '"arguments"']))
        stray = rules.rule(f"{rules.terminal(f'/{STRAY_KEY}/ & ~{own}')} COLON {self._json(_STRAY_VALUE)}")
        empty = rules.rule(f"{key} OPEN_OBJECT CLOSE_OBJECT")
        calls = []
        for rule, names in names_by_rule.items():
            named = rules.terminal(f"""{exactly('"name"')} SPACE ":" SPACE {rules.either(names)}""")
            given = f"{key} {rule}"
            if not self._constraint.is_loose:
                calls.append(f"{opening} ({named} COMMA {given} | {given} COMMA {named})")
                continue
            more = rules.rule(f"COMMA ({stray} | {given} | {empty})") + "*"
            ways = f"{named} (COMMA {stray})* COMMA {given} | {given} {more} COMMA {named}"
            calls.append(f"{opening} (({stray} | {empty}) COMMA)* ({ways}) {more} COMMA?")
        return calls

    def _json(self, shape: Shape) -> str:
        constraint, shape = self._constraint, shape.enforced
        if id(shape) not in self._readers:
            document, order = Document(shape.schema, True, self._rules), constraint.key_order
            self._readers[id(shape)] = Values(
                document, self._rules, self._strings, order, constraint.is_loose
            )
        return _possible(self._readers[id(shape)].meeting([shape.schema]))

    def _spaced(self, text: str) -> str:
        """With any spacing between its parts."""
        parts = _UNSPACED.findall(text)
        return self._rules.terminal(" SPACE ".join(["", *map(exactly, parts), ""])) if parts else ""

    def _text_until(self, marks: Sequence[str], text: str = "TEXT") -> str:
        name = self._rules.new_name()
        self._rules.define(f"{name}[lazy]", f"{text} ({' | '.join(map(exactly, marks))})")
        return name
