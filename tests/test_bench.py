"""The benchmarks run, draw their data from the model, and notice a wrong answer."""

import json
import subprocess
import sys
from pathlib import Path

from cluster import BINARY

BENCH = Path(__file__).parents[1] / "bench"


def run(script, folder, arguments, store="--cache"):
    command = [sys.executable, BENCH / script, "--binary", BINARY, store, folder, "--json", folder / "out.json", *arguments.split()]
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


def test_every_point_of_a_path_gets_a_second_opinion_with_known_noise_too(tmp_path):
    status, [runs] = run("tail.py", tmp_path, "paths --cases noisy-1-5 --sites 1500 --limit 1e6")
    assert status == 0 and [len(found["gaps"]) for found in runs] == [1, 1, 1]


def test_a_stretch_of_a_path_is_counted_and_checked(tmp_path):
    arguments = "sphere --sites 1000 --points 2 --gradient"
    status, [result] = run("paths.py", tmp_path, arguments)
    assert status == 0 and result["compared"] == 3 and result["runs"][0]["points"] == 2
    [answers] = (tmp_path / "answers").iterdir()
    answer = json.loads(answers.read_text().splitlines()[-1])
    answers.write_text(json.dumps(answer | {"loglik": answer["loglik"] * (1 + 3e-8)}) + "\n")
    status, [result] = run("paths.py", tmp_path, f"{arguments} --against {BINARY}")
    assert status == 1 and len(result["wrong"]) == 2


def test_the_referee_notices_a_wrong_answer_in_saved_figures(tmp_path):
    status, figures = run("scale.py", tmp_path, "medium:1000:2 --nodes 2 --move 0.2 --opinions 1", "--datasets")
    assert status == 0 and [answer["gap"] is None for answer in figures["answers"]] == [True, False]
    figures["answers"][0]["loglik"] *= 1 + 3e-8
    (tmp_path / "out.json").write_text(json.dumps(figures))
    status, figures = run("referee.py", tmp_path, f"{tmp_path / 'out.json'} --nodes 1", "--datasets")
    assert status == 1 and len(figures["wrong"]) == 1


def test_mixed_and_double_are_timed_on_each_gang_that_there_are_nodes_for(tmp_path):
    script, arguments = [sys.executable, BENCH / "gangs.py"], "--sites 1000 --gangs 1 2 3 --nodes 2 --seed 1".split()
    runs = subprocess.run([*script, "run", "--binary", BINARY, "--datasets", tmp_path, *arguments], check=True, capture_output=True).stdout
    table = subprocess.run([*script, "report", "-"], input=runs, check=True, capture_output=True).stdout.decode()
    assert runs.count(b",saved,") == 4 and table.count("too few nodes") == 2 and len(table.splitlines()) == 8


def test_whole_fits_and_maps_pass_their_own_checks(tmp_path):
    assert run("crowd.py", tmp_path, "medium:1000 --analysts 2 --nodes 2 --seed 1", "--datasets")[0] == 0
    assert run("maps.py", tmp_path, "medium:1000:2 --points 400 --nodes 2 --seed 1", "--datasets")[0] == 0


def test_every_answer_of_the_twelve_analysts_gets_a_second_opinion(tmp_path):
    status, figures = run("institute.py", tmp_path, "--seed 1 --sites 500 1500 --nodes 2 --warmup 0 --seconds 2")
    assert status == 0 and figures["per_hour"] > 0
    assert None not in figures["gaps"]


def test_whole_paths_are_held_against_another_run_and_against_exact_answers(tmp_path):
    arguments, first = "--seed 1 --sites 600 --nodes 2 --analysts 5 --points 8", tmp_path / "first.json"
    status, figures = run("analysts.py", tmp_path, arguments, "--datasets")
    assert status == 0 and len(figures["cases"]) == 5 and min(figures["per_analyst"]) >= 8
    assert figures["parcels"] is not None and figures["median_seconds"] <= figures["p99_seconds"]
    exact = [sys.executable, BENCH / "exact_rings.py", first, "--datasets", tmp_path, "--count", "10000"]
    first.write_text(json.dumps(figures))
    assert subprocess.run(exact).returncode == 0
    next(it for it in figures["answers"] if it["data"]["case"] == "rings")["loglik"] *= 1 + 3e-8
    first.write_text(json.dumps(figures))
    assert subprocess.run(exact).returncode == 1
    status, figures = run("analysts.py", tmp_path, f"{arguments} --against {first}", "--datasets")
    assert status == 1 and len(figures["wrong"]) == 1


def test_the_run_for_the_largest_datasets_passes_its_own_checks_on_a_small_one(tmp_path):
    steps = "draw upload first fit --sites 20000 --nodes 2 --seed 1".split()
    command = [sys.executable, BENCH / "hundred_million.py", tmp_path / "rings", *steps, "--binary", BINARY]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0 and done.stdout.count(" is right") == 3, done
