from shoal.lab import folded
from shoal.lab.oracle import Oracle, Question
from shoal.model.experts.expert_numpy import MAX_CALL_VALUES
from shoal.model.toy import make_toy
from shoal.model.trunk.forward import PAGE_TOKENS, fastest_kernels
from shoal.reference import Reference

HIDDEN, INTERMEDIATE, TOP_K = 64, 2048, 8


def test_it_knows_the_reply_to_a_prompt_that_no_single_call_holds(tmp_path):
    shape = {"layers": 1, "experts": TOP_K, "top_k": TOP_K, "hidden": HIDDEN, "intermediate": INTERMEDIATE}
    model = make_toy(tmp_path, **shape, encode_slice=folded.encode_folded)
    prompt = [at % 50 for at in range(MAX_CALL_VALUES // (2 * INTERMEDIATE * TOP_K))]
    reply = Oracle(model).reply(Question(model.version, prompt, [], 3, 7, 0.7, 1.0))
    reference = Reference(model, fastest_kernels, folded.compute_sums, folded.read_slice)
    assert len(reply) == 3 and reference.replay(prompt, reply, 7, 0.7, 1.0)[0] == reply


def test_it_reads_a_system_prompt_once_and_answers_as_if_it_had_not(tmp_path, monkeypatch):
    model, system = make_toy(tmp_path), [at % 50 for at in range(2 * PAGE_TOKENS + 5)]
    oracle, read, positions = Oracle(model), Oracle._read, []
    monkeypatch.setattr(Oracle, "_read", lambda *given: positions.append(given[-1]) or read(*given))
    for own, first in ([1], 0), ([2, 3], 2 * PAGE_TOKENS), ([1], 2 * PAGE_TOKENS):
        question = Question(model.version, system + own, [], PAGE_TOKENS, 7, 0.7, 1.0)
        positions.clear()
        reply = oracle.reply(question)
        assert positions[0] == first and reply == Oracle(model).reply(question)
