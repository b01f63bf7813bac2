"""Kimi's tokenizer, as a `tokenizers` one. Its file has only ranks: the rest is in code, which is not run."""

import base64
from collections.abc import Mapping
from pathlib import Path

from tokenizers import AddedToken, Regex, Tokenizer, decoders, models, pre_tokenizers

from shoal.errors import BadInput
from shoal.model.alphabet import byte_alphabet

RANKS_FILE = "tiktoken.model"
KIMI_CLASS = "tokenization_kimi.TikTokenTokenizer"

_RESERVED_TOKENS = 256  # They follow the ranks.
_LONGEST_TOKEN = 1024  # Bytes. Kimi's longest has 256, and finding a token's merges takes quadratic time.
_LEAD, _ENDING = r"[^\r\n\p{L}\p{N}]?", "(?i:'s|'t|'re|'ve|'m|'ll|'d)?"
_UPPER, _LOWER = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}&&[^\p{Han}]]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}&&[^\p{Han}]]"
# No token reaches across two of these.
_PIECES = (
    r"\p{Han}+",
    f"{_LEAD}{_UPPER}*{_LOWER}+{_ENDING}",
    f"{_LEAD}{_UPPER}+{_LOWER}*{_ENDING}",
    r"\p{N}{1,3}",
    r" ?[^\s\p{L}\p{N}]+[\r\n]*",
    r"\s*[\r\n]+",
    r"\s+(?!\S)",
    r"\s+",
)


def read_tiktoken(path: Path, named: Mapping[str, AddedToken]) -> Tokenizer:
    """`named` has some of the reserved tokens, by their ids."""
    tokens = _read_tokens(path)
    ranks = {token: rank for rank, token in enumerate(tokens)}
    if len(ranks) < len(tokens) or not ranks.keys() >= set(byte_alphabet()):
        raise BadInput(f"the checkpoint's {path.name} repeats a token, or lacks one for a byte")
    # tiktoken joins any two neighbours that make a token, the lowest rank first.
    halves = ((token[:at], token[at:]) for token in tokens for at in range(1, len(token)))
    merges = [(left, right) for left, right in halves if left in ranks and right in ranks]
    tokenizer = Tokenizer(models.BPE(ranks, merges, ignore_merges=True))
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [
            pre_tokenizers.Split(Regex("|".join(_PIECES)), "isolated"),
            pre_tokenizers.ByteLevel(add_prefix_space=False, use_regex=False),
        ]
    )
    tokenizer.decoder = decoders.ByteLevel()
    reserved = [str(index) for index in range(len(tokens), len(tokens) + _RESERVED_TOKENS)]
    if stray := named.keys() - reserved:
        raise BadInput(
            f"the checkpoint's {path.name} has {len(tokens)} tokens, so {min(stray)} is no added one"
        )
    added = [named.get(index, AddedToken(f"<|reserved_token_{index}|>", special=True)) for index in reserved]
    tokenizer.add_tokens(added)
    if tokenizer.get_vocab_size() != len(tokens) + len(added):
        raise BadInput("the checkpoint's tokenizer_config.json adds a token that the tokenizer has already")
    return tokenizer


def _read_tokens(path: Path) -> list[str]:
    """In the order of their ranks, and in the alphabet of a byte-level vocabulary."""
    alphabet, tokens = byte_alphabet(), list[str]()
    try:
        for line in filter(bytes.strip, path.read_bytes().splitlines()):
            encoded, rank = line.split()
            token = base64.b64decode(encoded, validate=True)
            if int(rank) != len(tokens) or len(token) > _LONGEST_TOKEN:
                raise ValueError
            tokens.append("".join(alphabet[byte] for byte in token))
    except OSError as error:
        raise BadInput(f"the checkpoint's {path.name} is unusable: {error}") from None
    except ValueError:
        raise BadInput(f"the checkpoint's {path.name} has no usable token of rank {len(tokens)}") from None
    return tokens
