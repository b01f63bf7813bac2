"""Tiny models, made once a process, and what the reference says of them."""

import math
import tempfile
from functools import cache
from pathlib import Path

from shoal.model.experts.expert import Slice
from shoal.model.toy import make_toy, vary_toy
from shoal.model.trunk.sampling import FIRST_DIGEST
from shoal.reference import Reference
from shoal.wire.chat_messages import Failed, Queued, Start, Started, Stop, Token, Waiting

LAYERS, SLICES, TOP_K, HIDDEN = 3, 4, 4, 32
TEMPERATURE, TOP_P = 0.8, 0.95

_folder = cache(tempfile.TemporaryDirectory)
EVERY_SLICE = {}  # Of the models whose weights have been asked for, by hash.


@cache
def toy(number=0):
    if number:
        return vary_toy(toy(), Path(_folder().name) / str(number), seed=number)
    return shaped_toy(2 * SLICES, 2, TOP_K, HIDDEN)


@cache
def shaped_toy(experts, experts_per_slice, top_k, hidden, arithmetic=1):
    shape = {"experts": experts, "experts_per_slice": experts_per_slice, "top_k": top_k, "hidden": hidden}
    shape["arithmetic"] = arithmetic
    out = Path(_folder().name) / "-".join(map(str, shape.values()))
    return make_toy(out, **shape, layers=LAYERS, intermediate=16, hot_experts=0, context=1024)


@cache
def weights(model):
    slices = {info.hash: Slice.load(model.path(info.hash)) for row in model.manifest.slices for info in row}
    EVERY_SLICE.update(slices)
    return slices


reference = cache(Reference)


class Reply:
    """A front's side of one request, and its link. It can be started on one engine after another."""

    def __init__(self, prompt=(5, 6, 7), max_tokens=6, seed=1, account="ada", model=None, clock=lambda: 0.0):
        self.prompt, self.max_tokens, self.seed, self.account = list(prompt), max_tokens, seed, account
        self.model = model or toy()
        self.tokens, self.digest = [], FIRST_DIGEST
        self.cached_tokens = self.failure = self.waiting_for = None
        self.clock, self.heard_at, self.waits_s, self.waited_s = clock, [], [], 0.0
        self.mirror, self.timeout_s, self.options, self.retry_after_s = None, math.inf, b"", None
        self.tenant, self.owner, self.read_tokens = "", "", 0
        self.may_go_on, self.is_batch, self.prompt_id, self.repeats = False, False, b"", []

    @property
    def done(self):
        return len(self.tokens) == self.max_tokens

    def start_on(self, engine, now=0.0):
        bound = self.account, self.model.version, self.prompt, self.seed, TEMPERATURE, TOP_P, self.max_tokens
        request = Start(
            1,
            repr(bound).encode(),
            *bound,
            list(self.tokens),
            self.digest,
            self.mirror,
            self.options,
            self.timeout_s,
            self.waited_s,
            tenant=self.tenant,
            owner=self.owner,
            may_go_on=self.may_go_on,
            is_batch=self.is_batch,
            prompt_id=self.prompt_id,
            repeats=self.repeats,
        )
        engine.handle(self, request, now)
        return self

    def stop_on(self, engine, now):
        engine.handle(self, Stop(1), now)

    def send(self, message):
        match message:
            case Token():
                self.tokens.append(message.token)
                self.heard_at.append(self.clock())
                self.digest = message.digest
            case Started():
                self.cached_tokens, self.read_tokens = message.cached_tokens, message.read_tokens
            case Queued():
                self.waits_s.append(message.wait_s)
            case Waiting():
                self.waiting_for = message.slice_name
            case Failed():
                self.failure, self.retry_after_s = message.cause, message.retry_after_s
                self.is_engines_fault, self.refusal = message.is_engines_fault, message.refusal

    def assert_exact_so_far(self):
        if self.tokens:
            replay = reference(self.model).replay
            tokens, digests = replay(self.prompt, self.tokens, self.seed, TEMPERATURE, TOP_P)
            assert (self.tokens, self.digest) == (tokens, digests[-1])

    def assert_exact(self):
        assert self.done, f"{len(self.tokens)} of {self.max_tokens} tokens"
        self.assert_exact_so_far()
