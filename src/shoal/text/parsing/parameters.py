"""The rules for arguments that stand between tags. They allow a text only if it is read as a valid value."""

from collections.abc import Iterator, Sequence

from msgspec import UNSET
from msgspec.structs import replace

from shoal.text.parameters import OTHER_KEYS, PADDED, UNSETTLED, Kinds, Tags
from shoal.text.parsing.objects import Punctuation
from shoal.text.parsing.values import Values, counts
from shoal.text.schema.rules import Rules, Unsupported, exactly
from shoal.text.schema.schemas import Case, Document, Keywords, Schema, constants, kind_of, kinds
from shoal.text.schema.strings import Strings

_MOST_KEYS_IN_MAPS = 500  # That all of a tool's maps name. They grow with the square of its choices.


class Parameters(Values):
    """Of one tool. Its keys and its strings are raw, and `inner` makes the rules for all that is JSON."""

    punctuation = Punctuation("", "SPACE?", '""')  # llguidance fails on a rule that only passes a count on.

    def __init__(
        self,
        document: Document,
        rules: Rules,
        order: Sequence[str],
        inner: Values,
        tags: Tags,
        read_as: Kinds,
    ) -> None:
        super().__init__(document, rules, Strings(rules, is_raw=True), order, inner.is_loose)
        self._inner, self._read_as, self._spare_keys = inner, read_as, _MOST_KEYS_IN_MAPS
        self._tags, self._end, self._break = tags, exactly(tags.end), r'"\n"?' * tags.is_pythons

    def _gap(self, read_as: Sequence[str]) -> str:
        """Between a value and each of its tags."""
        return self._break if "string" in read_as and PADDED not in read_as else "SPACE"

    def _named_keys(self, case: Case) -> list[str]:
        """A map may hold a key that another choice lists, which is then read by that key's types."""
        own = super()._named_keys(case)
        if not any(
            each.patternProperties or each.additionalProperties not in (UNSET, False) for each in case
        ):
            return own
        others = [key for key in self._read_as if key != OTHER_KEYS]
        self._spare_keys -= len(others)
        return own + others if self._spare_keys >= 0 else own

    def _member(self, key: str, name: str | None, value: str) -> str:
        tags = self._tags
        gap = "" if tags.is_typed else self._gap(self._kinds_of(name))
        if name is None:  # It is none of those that have types of their own.
            listed = self._rules.either(map(self._strings.literal, self._read_as))
            key = rf"({key} & /[^{tags.not_in_keys}\n]*/ & ~{listed})"
        after = " SPACE ".join(map(exactly, tags.after_key))
        tag, named = map(self._rules.terminal, [f"SPACE {exactly(tags.before_key)}", f"{key} {after} {gap}"])
        return f"{tag} {named} {value}"

    def _value(self, name: str | None, schemas: Sequence[Schema]) -> str | None:
        """With its closing tag."""
        if held := [each for each in self._tags.not_in_keys if each in (name or "")]:
            raise Unsupported(f"this model can't write a parameter with '{held[0]}' in its name")
        read_as, cases = self._kinds_of(name), self._document.cases(schemas)
        if UNSETTLED in read_as and cases:  # Only the call's last check knows its type.
            self._inner.meeting(schemas)  # That check relies on this to refuse what can't be enforced.
            cases = [[Keywords(type="string")]]
        ways = [way for case in cases for way in self._ways(case, read_as)]
        return self._rules.rule(" | ".join(dict.fromkeys(ways))) if ways else None

    def _ways(self, case: Case, read_as: Sequence[str]) -> Iterator[str]:
        if not self._tags.is_typed:
            yield from self._beside_strings(case, read_as) if "string" in read_as else self._as_json(case)
            return
        self._document.check_choices(case)
        is_string, is_other = exactly('true">'), self._rules.terminal(exactly('false">') + " SPACE")
        yield from (f"{is_other} {way}" for way in self._as_json(case))
        if "string" in kinds(case):
            yield from (
                f"{is_string} {way}" for way in self._raw_string([*case, Keywords(type="string")], ())
            )

    def _kinds_of(self, name: str | None) -> tuple[str, ...]:
        return self._read_as.get(OTHER_KEYS if name is None else name, self._read_as[OTHER_KEYS])

    def _as_json(self, case: Case) -> Iterator[str]:
        end = self._rules.terminal(f"SPACE {self._end}")
        return (f"{value} {end}" for value in self._json_values(case))

    def _json_values(self, case: Case) -> Iterator[str]:
        yield from filter(None, self._inner.of_case(case))
        listed = constants(case)
        for word in True, False, None:
            if (
                kind_of(word) in kinds(case)
                if listed is None
                else any(word is each for each in listed.values())
            ):
                yield exactly(str(word))

    def _beside_strings(self, case: Case, read_as: Sequence[str]) -> Iterator[str]:
        """The lexer never goes back, so a word that may begin a string is one terminal with its tag."""
        self._document.check_choices(case)
        for kind in kinds(case):
            typed = [*case, Keywords(type=kind)]
            if kind == "string":
                yield from self._raw_string(typed, read_as)
            elif kind in read_as and (words := self._tags.words(read_as).get(kind)):
                for word in self._json_values(typed):
                    yield self._rules.terminal(f"({word} & /{words}/) {self._gap(read_as)} {self._end}")
            elif kind in read_as:
                yield from self._as_json(typed)

    def _raw_string(self, case: Case, read_as: Sequence[str]) -> Iterator[str]:
        """Up to the first closing tag. Lengths are held apart, since a count is costly beside a negation."""
        if not any(self.of_case(case)):
            return
        least, most = counts([(each.minLength, each.maxLength) for each in case])
        end = self._end
        demands = [f"({self._strings.of_length(0, most)} {self._break} {end})"]
        demands += [f"~({self._strings.of_length(0, least - 1)} {self._break} {end} TEXT)"] if least else []
        demands += [f"~(/{pattern}/ TEXT)"] if (pattern := self._tags.no_string(read_as)) else []
        if any(each.pattern or each.format or each.enum for each in case):
            (text,) = self.of_case([replace(each, minLength=0, maxLength=None) for each in case])
            text = rf'({text} "\n" | ({text} & ~(TEXT "\n")))' if self._break else text
            demands += [f"({text} {end})", rf"~(TEXT {end} /(.|\n)+/)"]
        name = self._rules.new_name()
        self._rules.define(f"{name}[lazy]", self._rules.terminal(" & ".join(demands)))
        yield name
