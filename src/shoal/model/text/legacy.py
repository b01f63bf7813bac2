"""How earlier revisions read requests and split replies, for the ids and answers that they stored."""

from msgspec.structs import replace

from shoal.model.text.markup import Markup, Splitter, TextPart
from shoal.model.text.transcript import ChoiceAnswer


def is_split_anew(answer: ChoiceAnswer) -> bool:
    """Whether revision 5 or 6 would have streamed its tokens as other words and calls."""

    def split(markup: Markup) -> list[list[TextPart]]:
        splitter = Splitter(markup)
        *parts, last = map(splitter.feed, answer.pieces or [""])
        return [*parts, last + splitter.finish(answer.finish_reason == "length")]

    known = replace(answer.marks, has_preface=False, brackets="")  # Those revisions pass over these.
    readings = replace(known, as_of=5), replace(known, as_of=6)
    return bool(known.openers) and any(split(each) != split(answer.marks) for each in readings)
