import random

import numpy as np
import pytest

from shoal.engine.drafter import Guess
from shoal.engine.drafts.confidence import Confidence, grade
from shoal.engine.rules import MODULE_CHANCES


@pytest.mark.parametrize(("rivals", "expected"), [(0, 0), (1, 1), (3, 2), (4, 3), (900, 4)])
def test_a_guess_is_graded_by_its_rivals(rivals, expected):
    logits = np.zeros(1000, np.float32)
    logits[0], logits[1 : 1 + rivals] = 10, 9
    assert grade(logits, 0) == expected


def test_each_depth_and_grade_gets_the_chance_of_its_own_record():
    confidence, rng, truth = Confidence(), random.Random(0), [[0.98, 0.3], [0.9, 0.6]]
    for _ in range(3000):
        grades = [rng.randrange(2), rng.randrange(2)]
        sampled = [int(rng.random() < truth[depth][each]) for depth, each in enumerate(grades)]
        confidence.learn([Guess(1, 0.5)] * 2, grades, sampled)
    for depth in 0, 1:
        assert confidence.chances(depth)[:2] == pytest.approx(truth[depth], abs=0.08)
        assert confidence.chances(depth)[2] == MODULE_CHANCES[depth]


def test_a_module_that_was_given_up_is_tried_again():
    confidence = Confidence()
    for _ in range(1000):
        confidence.learn([Guess(1, 0.5)], [0], [2])
    assert confidence.chances(0)[0] < 0.05
    for _ in range(2000):
        confidence.learn([], [], [])
    assert confidence.chances(0)[0] > 0.5
