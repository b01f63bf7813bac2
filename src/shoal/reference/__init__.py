"""The single-machine answer, which every reply of a cluster must equal. It runs the NumPy specification."""

from collections.abc import Callable, Iterator, Sequence
from typing import NamedTuple

from threadpoolctl import ThreadpoolController

from shoal.model.arithmetic import Floats
from shoal.model.expert_layers import ExpertLayers
from shoal.model.experts import expert, expert_numpy, proof
from shoal.model.experts.work import HEADER, SUMS, row_bytes
from shoal.model.format import Model
from shoal.model.trunk.check import check_known_answer
from shoal.model.trunk.kv_cache import KVCache
from shoal.model.trunk.native import NativeTrunk
from shoal.model.trunk.sampling import FIRST_DIGEST, chain, sample_numpy
from shoal.model.trunk.spec import NumpyTrunk, as_states
from shoal.model.trunk.weights import Weights
from shoal.text.grammar import Vocabulary
from shoal.text.reply import FinishReason
from shoal.text.request import RequestError, Resolved
from shoal.text.sampler import Pick, Sampler
from shoal.text.transcript import ChoiceAnswer, Transcript

ROWS_PER_PASS = 512

Logits = Callable[[Sequence[int], int], Iterator[Floats]]  # As `Reference.logits`.


class Generated(NamedTuple):
    tokens: list[int]
    text: str
    finish_reason: FinishReason
    digest: bytes
    answer: ChoiceAnswer  # As a front would store it.


class Reference:
    """It remembers the last sequence, and doesn't compute again what the next one shares with it.

    So give it a conversation's turns one after the other. Sorting requests by prompt does that.
    """

    def __init__(
        self,
        model: Model,
        kernels: Callable[[Weights], NumpyTrunk | NativeTrunk] = NumpyTrunk,
        compute: expert.Compute = expert_numpy.compute,
        read_slice: Callable[[bytes], expert.Slice] = expert.Slice.from_bytes,
    ) -> None:
        """Benchmarks, which check millions of rows, pass C kernels in place of the specification."""
        expert.self_test(compute)
        self._compute = compute
        check_known_answer(kernels, sample_numpy)
        self.vocabulary = Vocabulary(model)
        self.text = self.vocabulary.text
        self._floors = model.manifest.floors
        self._weights = Weights.load(model)
        self._shape = self._weights.architecture
        self._trunk = kernels(self._weights)
        self._slices = ExpertLayers(model, read_slice)
        self._thread_pools = ThreadpoolController()
        self._tokens: list[int] = []
        self._cache = KVCache(self._shape, 0)

    def generate(self, resolved: Resolved) -> Generated:
        return generate(self.vocabulary, resolved, self.logits, Transcript(self.vocabulary, resolved))

    def replay(
        self, prompt: Sequence[int], reply: Sequence[int], seed: int, temperature: float, top_p: float
    ) -> tuple[list[int], list[bytes]]:
        """For each token of `reply`: what the reference samples after the tokens before it, and the digest.

        A reply is right if the tokens are its own. This takes one batched pass, not one for each token.
        """
        tokens, digests = [], [FIRST_DIGEST]
        for position, logits in enumerate(self.logits([*prompt, *reply][:-1], len(prompt) - 1), len(prompt)):
            tokens.append(sample_numpy(logits, seed, position, temperature, top_p))
            digests.append(chain(digests[-1], logits))
        return tokens, digests[1:]

    def logits(self, tokens: Sequence[int], first: int) -> Iterator[Floats]:
        """The logits that follow each of `tokens[first:]`."""
        self._keep_prefix(tokens[:first], len(tokens))
        for start in range(len(self._tokens), len(tokens), ROWS_PER_PASS):
            # These products are small. On a busy machine, BLAS's spinning threads only slow them.
            with self._thread_pools.limit(limits=1, user_api="blas"):
                logits = self._extend(tokens[start : start + ROWS_PER_PASS], max(first - start, 0))
            yield from logits

    def _extend(self, tokens: Sequence[int], first: int) -> Floats:
        """Appends the tokens to the remembered sequence, and returns the logits after `tokens[first:]`."""
        hidden, position = self._weights.ends.embedding.take(tokens, axis=0), len(self._tokens)
        row_bytes, hidden = hidden[0].nbytes, as_states(self._shape, hidden)
        (rows,), expert_output = self._trunk.advance([(self._cache, hidden, position, 0, None)]), None
        for layer, slices in enumerate(self._slices):
            if layer:
                (rows,) = self._trunk.advance([(self._cache, hidden, position, layer, expert_output)])
            expert_output = run_experts(slices, self._floors[layer], rows, self._shape.top_k, self._compute)
        self._tokens += tokens
        wanted = (hidden[first:], expert_output and expert_output[first * row_bytes :])
        return self._trunk.logits([wanted] if first < len(tokens) else [])

    def _keep_prefix(self, tokens: Sequence[int], capacity: int) -> None:
        differences = (i for i, (a, b) in enumerate(zip(tokens, self._tokens, strict=False)) if a != b)
        del self._tokens[next(differences, len(tokens)) :]
        self._cache.reserve(capacity)


def generate(
    vocabulary: Vocabulary, resolved: Resolved, logits_after: Logits, transcript: Transcript
) -> Generated:
    """Decodes one choice into `transcript`, a new one."""
    if resolved.seed is None:
        raise RequestError("the reference needs the request's 'seed'", "seed")
    sampling = resolved.seed, resolved.temperature, resolved.top_p, resolved.options.pack()
    sampler = Sampler(vocabulary, len(resolved.prompt), *sampling, sample_numpy)
    picks, tokens, digest = _picks(resolved, sampler, logits_after), list(resolved.prompt), FIRST_DIGEST
    while transcript.finish_reason is None:
        pick = next(picks)
        tokens.append(pick.token)
        transcript.push(pick.token, pick.scores)
        digest = pick.digest
    answer = transcript.answer(digest, 0)
    reply = tokens[resolved.prompt_tokens :]
    return Generated(reply, "".join(answer.pieces), answer.finish_reason, digest, answer)


def _picks(resolved: Resolved, sampler: Sampler, logits_after: Logits) -> Iterator[Pick]:
    sequence, digest = list(resolved.prompt), FIRST_DIGEST
    while True:
        for logits in logits_after(sequence + sampler.dictated(len(sequence))[:-1], len(sequence) - 1):
            pick = sampler.pick(logits, sequence, len(sequence), digest)
            sequence.append(pick.token)
            digest = pick.digest
            yield pick


def run_experts(
    slices: tuple[expert.Slice, ...],
    floor: int,
    rows: bytes,
    top_k: int,
    compute: expert.Compute = expert.compute,
) -> bytes:
    """What the fleet does for one step: from the trunk's rows to `expert_output`."""
    hidden, sums = slices[0].hidden, []
    size = row_bytes(hidden, top_k)
    most = expert_numpy.MAX_CALL_VALUES // (hidden + 2 * top_k * slices[0].intermediate) * size
    for start in range(0, len(rows), most):
        count = len(part := rows[start : start + most]) // size
        sums.append(compute(slices, HEADER.pack(count, count * top_k, floor, SUMS) + part)[0])
    return proof.mix_totals(b"".join(sums), hidden)
