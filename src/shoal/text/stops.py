"""Stop strings that hold a token or a mark which no reply's content shows."""

from collections.abc import Collection, Sequence

from shoal.text.dialect import dialect_of
from shoal.text.fields import RequestError
from shoal.text.markup import END_THINK, THINK, Markup
from shoal.text.tokenizer import Text


def stop_tokens(stop: Sequence[str], text: Text) -> list[int]:
    """Each ends a reply as the model's own do."""
    return [text.special[each] for each in stop if each in _hidden_in(each, text)]


def check_stops(stop: Sequence[str], text: Text, markup: Markup, ends: Collection[int]) -> None:
    """`ends` are the tokens at which the reply ends anyway."""
    marks = [THINK, END_THINK] if markup.thinking != "no" else []
    marks += dialect_of(text.chat_template).marks if markup.openers else []
    for each in stop:
        if held := [mark for mark in marks if mark in each]:
            raise RequestError(f"'stop' counts only in the content, so it can't hold {held[0]}", "stop")
        hidden = _hidden_in(each, text)
        ending = tuple(name for name in hidden if name in stop or text.special[name] in ends)
        if hidden and not each.startswith(ending):
            raise RequestError(f"in 'stop', the special token {hidden[0]} must stand alone", "stop")


def is_plain_text(stop: Sequence[str], text: Text) -> bool:
    return not any(_hidden_in(each, text) or THINK in each or END_THINK in each for each in stop)


def _hidden_in(stop: str, text: Text) -> list[str]:
    return [name for name, token in text.special.items() if name in stop and not text.spell(token)]
