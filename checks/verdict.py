"""Asks `shoal reference` for the right answers, runs every check, and words the result."""

import hashlib
import json
import math
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from checks.exchange import logprobs_of, text_of
from checks.findings import MENDING_MS, Findings
from checks.judge_devices import judge_devices
from checks.judge_errors import judge_errors
from checks.judge_fleets import judge_fleets
from checks.judge_greed import judge_greed
from checks.judge_jobs import judge_jobs
from checks.judge_replies import Answer, Question, Reference, judge_replies, question
from checks.judge_splits import judge_splits
from checks.records import Record, Told

REFERENCE_PROCESSES = 4
EXAMPLES, EXAMPLE_CHARS = 3, 900

Truth = tuple[set[str], Reference]  # The published versions, and their answers.


def version_of(model: Path) -> str:
    return hashlib.sha256((model / "manifest.json").read_bytes()).hexdigest()


def ask_reference(record: Record, models: list[Path]) -> Truth:
    folders = {version_of(each): each for each in models}
    answered = [each for each in record.attempts if each.text or each.outcome == "done"]
    answered += [reply for job in record.jobs for reply in job.replies]
    questions = sorted({question(each) for each in answered})
    batches = [
        [each for each in questions if each[0] == version][start::REFERENCE_PROCESSES]
        for version in folders
        for start in range(REFERENCE_PROCESSES)
    ]
    reference: Reference = {}
    with ThreadPoolExecutor(REFERENCE_PROCESSES) as pool:
        for answers in pool.map(lambda batch: _ask(folders[batch[0][0]], batch), filter(None, batches)):
            reference |= answers
    return set(folders), reference


def _ask(model: Path, questions: list[Question]) -> Reference:
    bodies = "".join(f"{body}\n" for _, body in questions).encode()
    command = [sys.executable, "-m", "shoal", "reference", str(model)]
    lines = subprocess.run(command, input=bodies, stdout=subprocess.PIPE, check=True).stdout.splitlines()
    answers = {}
    for asked, completion in zip(questions, map(json.loads, lines), strict=True):
        choice, digest = completion["choices"][0], completion["shoal"]["logits_digest"]
        answers[asked] = Answer(text_of(choice), digest, choice["finish_reason"], logprobs_of(choice))
    return answers


def judge(record: Record, truth: Truth, skew_ms: int = 0) -> Findings:
    findings = Findings(record.unsought)
    judge_replies(record, truth[1], truth[0], skew_ms, findings)
    judge_jobs(record, truth[1], skew_ms, findings)
    judge_errors(record, findings)
    judge_fleets(record, findings)
    judge_greed(record, findings)
    judge_devices(record, skew_ms, findings)
    judge_splits(record, skew_ms, findings)
    for each in record.mendings:
        in_time = each.ended is not None and each.ended - each.began <= MENDING_MS.get(each.check, math.inf)
        findings.expect(each.check, in_time, each)
    for bill in (each for each in record.bills if each.replies):
        findings.expect("charges", bill.least <= bill.charged <= bill.most, bill)
    for death in record.deaths:
        findings.expect("roles survive", "exited with status -9;" in death.line, death.line[-EXAMPLE_CHARS:])
    return findings


def describe(record: Record, findings: Findings) -> str:
    """What is wrong comes first and last, since a long output may be cut."""
    outcomes = Counter(each.error.get("code", each.outcome) for each in record.attempts)
    fates: Counter[str] = Counter()
    for event in (event for life in record.lives for event in life if isinstance(event, Told)):
        fates[event.fate] += len(event.ids)
    lines = [f"attempts: {dict(outcomes.most_common())}", f"fates: {dict(fates.most_common())}"]
    costly = Counter(f"{each.kind} {each.status}" for each in record.costly)
    lines.append(f"costly requests: {dict(sorted(costly.items()))}")
    troubles = []
    for name, meaning in findings.checks.items():
        violations = findings.violations[name]
        word = "IDLE" if name in findings.idle else "ok" if findings.cases[name] else "unsought"
        word = f"BROKEN {len(violations)}" if violations else word
        lines.append(f"{word:<10} {findings.cases[name]:>7}  {name}: {meaning}")
        if violations or name in findings.idle:
            troubles += [lines[-1], *(f"    {each[:EXAMPLE_CHARS]}" for each in violations[:EXAMPLES])]
    return "\n".join([*troubles, *lines, *troubles, "PASSED" if findings.passed else "FAILED"])
