"""Runs the small model in a thread of its own. While it loads, or if it is full or dead, lookup stands in."""

import asyncio
import logging
import queue
import threading
from collections.abc import Callable, Sequence
from functools import lru_cache
from typing import NamedTuple

from jinja2 import TemplateError

from shoal.engine.drafter import Guess, Guesser, Offer
from shoal.engine.drafts.lookup import Lookup
from shoal.engine.drafts.small_model import Drafting, Read, Reader, SmallModel
from shoal.engine.drafts.translation import Translator
from shoal.engine.rules import DRAFTED_CHATS
from shoal.errors import BadInput
from shoal.model.arithmetic import Floats
from shoal.model.format import Model
from shoal.wire.chat_messages import Start

log = logging.getLogger(__name__)


class Question(NamedTuple):
    reply: Sequence[int]
    most: int
    bar: float
    offer: Offer


Questions = queue.SimpleQueue[tuple["ModelGuesser", Question | None]]  # None ends the chat.


class ModelDrafter:
    def __init__(self, load: Callable[[], SmallModel], model_of: Callable[[str], Model]) -> None:
        self.questions = Questions()
        self.guessers: set[ModelGuesser] = set()
        self.working = False
        threading.Thread(target=self._work, args=(load, model_of), name="drafter", daemon=True).start()

    def open(self, request: Start) -> Guesser:
        return (
            ModelGuesser(self, request) if self.working and len(self.guessers) < DRAFTED_CHATS else Lookup()
        )

    def _work(self, load: Callable[[], SmallModel], model_of: Callable[[str], Model]) -> None:
        try:
            answers = Answers(load(), model_of)
            self.working = True
            log.info("the drafter is loaded")
            while True:
                while not (answers.running and self.questions.empty()):
                    answers.take(*self.questions.get())
                answers.step()
        except Exception:
            self.working = False
            log.exception("the drafter has stopped, so replies are slower until this engine restarts")


class ModelGuesser:
    def __init__(self, drafter: ModelDrafter, request: Start) -> None:
        self.request, self._drafter = request, drafter
        self._loop = asyncio.get_running_loop()
        drafter.guessers.add(self)
        self.guess(request.prompt, 0, 1.0, lambda guesses: None)  # It reads the prompt while the fleet does.

    def guess(self, tokens: Sequence[int], most: int, bar: float, offer: Offer) -> None:
        def offer_on_loop(guesses: Sequence[Guess]) -> None:
            self._loop.call_soon_threadsafe(offer, guesses)

        self._ask(Question(tokens[len(self.request.prompt) :], most, bar, offer_on_loop))

    def close(self) -> None:
        self._drafter.guessers.discard(self)
        self._ask(None)

    def _ask(self, question: Question | None) -> None:
        if self._drafter.working:
            self._drafter.questions.put((self, question))


class Answers:
    """The thread's side. A chat's new question replaces its last, and all chats step together."""

    def __init__(self, small: SmallModel, model_of: Callable[[str], Model]) -> None:
        self.running: dict[ModelGuesser, tuple[Drafting, Read, Offer]] = {}
        self._small = small
        self._translator = lru_cache(2)(lambda version: Translator(model_of(version), small.model))
        self._readers: dict[ModelGuesser, Reader | None] = {}

    def take(self, guesser: ModelGuesser, question: Question | None) -> None:
        self.running.pop(guesser, None)
        if question is None:
            self._readers.pop(guesser, None)
            return
        if guesser not in self._readers:
            self._readers[guesser] = self._open(guesser.request)
        if reader := self._readers[guesser]:
            self._resume(
                guesser, reader.draft(question.reply, question.most, question.bar), None, question.offer
            )

    def step(self) -> None:
        running, self.running = self.running, {}
        all_logits = self._small.step([read for _, read, _ in running.values()])
        for (guesser, (drafting, _, offer)), logits in zip(running.items(), all_logits, strict=True):
            self._resume(guesser, drafting, logits, offer)

    def _open(self, request: Start) -> Reader | None:
        try:
            return Reader(self._small, self._translator(request.version), request.prompt)
        except (BadInput, OSError, TemplateError) as error:
            log.warning("cannot draft for version %s: %s", request.version, error)
            return None

    def _resume(self, guesser: ModelGuesser, drafting: Drafting, logits: Floats | None, offer: Offer) -> None:
        try:
            read = next(drafting) if logits is None else drafting.send(logits)
        except StopIteration as done:
            offer(done.value)
        else:
            self.running[guesser] = drafting, read, offer
