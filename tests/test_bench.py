"""The benchmarks run, draw their data from the model, and notice a wrong answer."""

import json
import subprocess
import sys
from pathlib import Path

from cluster import BINARY

BENCH = Path(__file__).parents[1] / "bench"


def run(script, folder, arguments):
    command = [sys.executable, BENCH / script, "--binary", BINARY, "--cache", folder, "--json", folder / "out.json", *arguments.split()]
    done = subprocess.run(command, capture_output=True, text=True)
    assert (folder / "out.json").exists(), done.stderr
    return done.returncode, json.loads((folder / "out.json").read_text())


def test_every_layout_is_drawn_from_its_model(tmp_path):
    status, runs = run("survey.py", tmp_path, "drawn-1-0..9 --sites 3000 --threads 1 --jobs 2")
    assert status == 0 and len(runs) == 10
    for found in runs:
        assert abs(found["evaluation"]["quadratic"] - 3000) < 4 * 6000**0.5, found["about"]


def test_an_answer_that_differs_from_another_source_is_wrong(tmp_path):
    assert run("survey.py", tmp_path, "medium@1500")[0] == 0
    status, [turned] = run("survey.py", tmp_path, "medium@1500 --turn")
    assert status == 0 and len(turned["gaps"]) == 1
    [answers] = (tmp_path / "answers").iterdir()
    answer = json.loads(answers.read_text().splitlines()[0])
    answers.write_text(json.dumps(answer | {"loglik": answer["loglik"] * (1 + 3e-8)}) + "\n")
    assert run("survey.py", tmp_path, "medium@1500 --turn")[0] == 1


def test_every_answer_of_the_twelve_analysts_gets_a_second_opinion(tmp_path):
    status, figures = run("institute.py", tmp_path, "--seed 1 --sites 500 1500 --nodes 2 --warmup 0 --seconds 2")
    assert status == 0 and figures["per_hour"] > 0
    assert None not in figures["gaps"]
