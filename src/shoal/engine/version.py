import logging
from collections.abc import Iterable
from itertools import takewhile

from shoal.model.format import Model
from shoal.model.trunk.client import TrunkClient, own_trunk
from shoal.text.fields import RequestError
from shoal.text.grammar import Vocabulary
from shoal.text.tokenizer import Text

log = logging.getLogger(__name__)


class Version:
    """A model, loaded and ready to run."""

    def __init__(
        self,
        model: Model,
        threads: int = 1,
        shared_prompts: Iterable[str] = (),
        trunk: TrunkClient | None = None,
    ) -> None:
        self.id = model.version
        self.shape = model.manifest.architecture
        self.layers, self.width = self.shape.layers, self.shape.hidden
        self.trunk = trunk or own_trunk(model, threads)
        self.vocabulary = Vocabulary(model)
        self.head_weight = self.shape.vocab / (3 * self.shape.hidden)  # The head's work, in layers.
        self._openings = [_opening(self.vocabulary.text, prompt) for prompt in shared_prompts]

    def public_tokens(self, prompt: list[int]) -> int:
        """How many of its first tokens have KV that all accounts share.

        It must have a whole named prompt, or an account could find one out, token by token.
        """
        named = max((len(each) for each in self._openings if prompt[: len(each)] == each), default=0)
        return max(named - self.shape.draft_layers, 0)  # A module's KV depends on the next token too.


def _opening(text: Text, system_prompt: str) -> list[int]:
    """The tokens that a chat with this system prompt starts with, whether its message ends there or not."""
    try:
        ended, longer = (
            text.encode_chat(
                [
                    {"role": "system", "content": system_prompt.rstrip() + more},
                    {"role": "user", "content": "?"},
                ]
            )
            for more in ("", "\n\n?")
        )
    except RequestError as error:
        log.warning("one of `shared_prompts` is not shared in this version: %s", error)
        return []
    if ended == longer:  # The template leaves system messages out.
        return []
    return [
        token for token, _ in takewhile(lambda pair: pair[0] == pair[1], zip(ended, longer, strict=False))
    ]
