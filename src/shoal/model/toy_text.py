"""The toy model's vocabulary and chat template."""

import functools
from importlib import resources

from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from shoal.model.alphabet import byte_alphabet
from shoal.model.format import ChatTemplate
from shoal.model.trunk.noise import shuffled

_SAMPLE_WORDS = 1024
_ROLES = ["<|system|>", "<|user|>", "<|assistant|>"]

# Nothing closes a turn, so a turn's prompt and reply are a prefix of the next turn's prompt.
CHAT = ChatTemplate(
    template="{% for turn in messages %}<|{{ turn.role }}|>{{ turn.content }}{% endfor %}<|assistant|>",
    date="2026-01-01",
)


@functools.cache
def toy_words() -> list[str]:
    """Word i is token i. The token is spelled with a space before it."""
    return resources.files(__package__).joinpath("toy_words.txt").read_text().split()


def toy_sample() -> str:
    """A text to calibrate on, as long as an import's. English would reach a toy only as bytes."""
    words = toy_words()
    return " ".join(words[index % len(words)] for index in shuffled("calibration", _SAMPLE_WORDS))


def toy_vocabulary() -> list[str]:
    alphabet = byte_alphabet()
    return [alphabet[ord(" ")] + word for word in toy_words()] + alphabet + _ROLES


def toy_tokenizer() -> bytes:
    """Without merges, whatever is not a whole word falls back to bytes."""
    vocabulary = {token: index for index, token in enumerate(toy_vocabulary())}
    tokenizer = Tokenizer(models.BPE(vocabulary, merges=[], ignore_merges=True))
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=True)
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.add_special_tokens(_ROLES)
    text: str = tokenizer.to_str()
    return text.encode()
