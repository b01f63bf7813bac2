"""A conversation's tokens and KV cache, as far as they rest on checked results."""

from shoal.model.trunk.forward import KVCache, Trunk


class Sequence:
    """One request's prompt and reply. It outlives its chat, as a prefix and as a place to resume from."""

    def __init__(self, key: bytes, account: str, version: str, prompt: list[int], trunk: Trunk) -> None:
        self.key, self.account, self.version, self.trunk = key, account, version, trunk
        self.tokens, self.prompt_tokens = list(prompt), len(prompt)
        self.digests: list[bytes] = []  # One for each token of the reply.
        self.cache: KVCache = trunk.new_cache(0)
        self.checked = 0  # How many tokens have their KV for good.
        self.cached_tokens = 0  # How many of those were not computed for it.
        self.running = False
        self.used_at = 0.0
        self.blocks: list[int] = []  # Its entries in the index of prefixes.
        self.mirrored: tuple[object, int, int] = None, 0, -1  # On which link, how much KV, how many tokens.
        self.copied_again = 0  # How often its mirror has asked for what it lacks.

    def extend(self, token: int, digest: bytes) -> None:
        self.tokens.append(token)
        self.digests.append(digest)
