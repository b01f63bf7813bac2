"""The names of a prompt's prefixes, one for each whole page of KV. Fronts and engines make the same ones."""

import hashlib
import json
from array import array
from collections import Counter

from shoal.model.trunk.kv_cache import PAGE_TOKENS
from shoal.text.options import Options

HASH_BYTES, TAG_BYTES = 16, 5


def first_hash(version: str, account: str, prompt: list[int], options: Options) -> bytes:
    """Of the empty prefix. All others follow from it, so no two accounts or versions have one in common.

    Scored pages are kept apart too, so that all that one finds have the scores that it needs.
    """
    scoring = bool(options.dictated) and (len(prompt), options.logprobs)
    return hashlib.sha256(json.dumps([version, account, scoring]).encode()).digest()[:HASH_BYTES]


def extend(hashes: list[bytes], tokens: list[int], pages: int) -> list[bytes]:
    """Until it has the hash of so many pages of these tokens. `hashes[n]` is that of the first n."""
    for end in range(len(hashes) * PAGE_TOKENS, pages * PAGE_TOKENS + 1, PAGE_TOKENS):
        page = array("i", tokens[end - PAGE_TOKENS : end]).tobytes()
        hashes.append(hashlib.sha256(hashes[-1] + page).digest()[:HASH_BYTES])
    return hashes


def tag(first_page: bytes, prefix: bytes) -> bytes:
    """What a search knows a prefix by. Two may have the same, but only if their first pages' hashes are."""
    return first_page + prefix[:TAG_BYTES]


def pack_tags(prefixes: list[bytes]) -> bytes:
    """Of one prompt's prefixes, which begin with its first page."""
    return prefixes[0] + b"".join(prefix[:TAG_BYTES] for prefix in prefixes)


def unpack_tags(data: bytes) -> list[bytes]:
    first_page = data[:HASH_BYTES]
    return [first_page + data[at : at + TAG_BYTES] for at in range(HASH_BYTES, len(data), TAG_BYTES)]


def discount(counts: Counter[bytes], hashes: list[bytes]) -> None:
    """Undoes `counts.update(hashes)`. Its `-=` would go through all the others."""
    for each in hashes:
        if left := counts.pop(each) - 1:
            counts[each] = left
