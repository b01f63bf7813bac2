"""Hash chains, whose links show how many pieces a device was asked for, to somebody who knows no secret.

A chain has a link for each of some pieces. Each hashes to the one before, and the first to the chain's
anchor. So a stored anchor verifies any link, and helps nobody to make one. See journal/unpaid-calls.md.
"""

import secrets

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

LINKS = 512
LINK_BYTES = 8
_CHAINS_AT_ONCE = 128

# The hash is half of a public permutation of a link and its place, which AES computes for many at once.
_permute = Cipher(algorithms.AES(b"shoal hash chain"), modes.ECB()).encryptor().update

Chain = NDArray[np.uint64]  # Its anchor, and then its links.


def new_chains() -> list[Chain]:
    chains, blocks = np.empty((_CHAINS_AT_ONCE, 1 + LINKS), "<u8"), np.empty((_CHAINS_AT_ONCE, 2), "<u8")
    chains[:, LINKS] = np.frombuffer(secrets.token_bytes(LINK_BYTES * _CHAINS_AT_ONCE), "<u8")
    for place in range(LINKS, 0, -1):
        blocks[:, 0], blocks[:, 1] = chains[:, place], place
        chains[:, place - 1] = np.frombuffer(_permute(blocks.tobytes()), "<u8")[::2]
    return [chain.copy() for chain in chains]


def anchor_of(link: int, piece: int) -> int:
    value = link.to_bytes(LINK_BYTES, "little")
    for place in range(piece % LINKS + 1, 0, -1):
        value = _permute(value + place.to_bytes(8, "little"))[:LINK_BYTES]
    return int.from_bytes(value, "little")


def anchor_name(device: str, anchor: int) -> str:
    """The log and the ledger keep an anchor as a device of this name, whose unpaid pieces are the chain's."""
    return f"{device}#{anchor:x}"


def device_of(name: str) -> str:
    return name.partition("#")[0]
