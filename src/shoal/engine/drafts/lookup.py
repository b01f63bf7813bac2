"""Guesses that a chat's text goes on as it did after the last time that it said the same."""

from collections.abc import Sequence

from shoal.engine.drafter import Guess, Offer
from shoal.engine.rules import EVEN_ODDS_TOKENS, MATCH_TOKENS
from shoal.wire.chat_messages import Start


class LookupDrafter:
    def open(self, request: Start) -> "Lookup":
        return Lookup()


class Lookup:
    def __init__(self) -> None:
        self._text = ""  # A character for each token, since `rfind` beats any index that Python could keep.

    def guess(self, tokens: Sequence[int], most: int, bar: float, offer: Offer) -> None:
        offer(self.chain(tokens, most, bar))

    def close(self) -> None:
        self._text = ""

    def chain(self, tokens: Sequence[int], most: int, bar: float) -> list[Guess]:
        known = min(len(self._text), len(tokens) - 1)
        text = self._text = self._text[:known] + "".join(map(chr, tokens[known:]))
        end, matched = _longest_match(text)
        guesses: list[Guess] = []
        all_right = 1.0
        while matched and len(guesses) < most:
            chance = matched / (matched + EVEN_ODDS_TOKENS)
            all_right *= chance
            if all_right < bar:
                break
            # A match near the end repeats, so it runs on into the guesses.
            token = ord(text[end]) if end < len(text) else guesses[end - len(text)].token
            guesses.append(Guess(token, chance))
            end, matched = end + 1, matched + 1
        return guesses


def _longest_match(text: str) -> tuple[int, int]:
    """Where the latest earlier copy of the text's end stops, and its length, or 0 if there is none."""
    end, matched = len(text) - 1, 0
    for length in MATCH_TOKENS:
        start = text.rfind(text[-length:], 0, end)
        if start < 0 or length >= len(text):
            break
        end, matched = start + length, length
    return end, matched
