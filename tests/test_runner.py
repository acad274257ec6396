"""The queue behind `scripts/test` loses no job and hides no failure."""

import subprocess
import sys

import pytest
from runner import jobs, plugin, report, scheduler
from runner.demands import Demand
from runner.scheduler import Job


def shell(name, script, folder, followers=None):
    return Job(name, ["sh", "-c", script], folder, followers)


@pytest.mark.parametrize("machine", [{"cores": 3, "gibibytes": 99}, {"cores": 99, "gibibytes": 1}])
def test_jobs_that_do_not_fit_together_run_in_turn_and_longest_first(tmp_path, machine):
    demands = {"short": Demand(1, 2, 2), "long": Demand(9, 2, 2), "middle": Demand(5, 2, 2)}
    queue = [shell(name, "mkdir alone && sleep 0.1 && rmdir alone", tmp_path) for name in demands]
    outcomes = scheduler.run(queue, demands, logs=tmp_path, **machine)
    assert [(it.job.name, it.status) for it in outcomes] == [("long", 0), ("middle", 0), ("short", 0)]


def test_jobs_that_fit_run_together(tmp_path):
    meet = "touch {}; timeout 300 sh -c 'until [ -e {} ]; do sleep 0.05; done'"
    queue = [shell(own, meet.format(own, other), tmp_path) for own, other in ("ab", "ba")]
    assert [it.status for it in scheduler.run(queue, {}, 99, 99, tmp_path)] == [0, 0]


def test_only_a_job_that_succeeds_has_followers(tmp_path):
    def followers(output):
        return [shell(output.strip(), "kill -9 $$", tmp_path)]

    queue = [shell("good", "echo next", tmp_path, followers), shell("bad", "echo never; exit 3", tmp_path, followers)]
    outcomes = scheduler.run(queue, {}, 99, 99, tmp_path)
    assert {it.job.name: it.status for it in outcomes} == {"good": 0, "bad": 3, "next": -9}


@pytest.mark.parametrize("is_built_first", [False, True])
def test_a_test_of_upgrades_starts_once_and_only_after_the_earlier_release_is_built(tmp_path, is_built_first):
    earlier = jobs.EarlierRelease()
    listing = f"{plugin.LISTED}plain.py\n{plugin.LISTED_FOR_UPGRADES}upgrade.py\n"
    steps = [jobs.collect_pytests([], tmp_path, earlier), earlier.build()][:: -1 if is_built_first else 1]
    started = [[job.name for job in step.followers(listing)] for step in steps]
    assert started == ([[], ["plain.py", "upgrade.py"]] if is_built_first else [["plain.py"], ["upgrade.py"]])


@pytest.mark.parametrize(
    ("output", "status", "counts"),
    [
        ("..x\n2 passed, 1 xfailed, 3 warnings in 61.20s (0:01:01)\n", 0, {"passed": 2, "known": 1}),
        ("7 passed the check\n1 failed, 2 errors in 0.50s\n", 1, {"failed": 3}),
        ("test result: ok. 4 passed; 0 failed; 1 ignored; 0 measured\n", 0, {"passed": 4, "skipped": 1}),
        ("Segmentation fault\n", -11, {"failed": 1}),
    ],
)
def test_tests_are_counted(output, status, counts):
    assert report.count(output, status) == counts


def test_each_test_of_a_divided_file_is_in_one_job(tmp_path):
    def collected(command):
        listing = subprocess.run([*command, "--collect-only"], cwd=jobs.ROOT, capture_output=True, text=True).stdout
        return listing, sorted(line for line in listing.splitlines() if line.startswith("tests/"))

    listing, whole = collected([sys.executable, "-m", "pytest", "-q", "--list-jobs", "tests/test_links.py"])
    followers = jobs.collect_pytests([], tmp_path, jobs.EarlierRelease()).followers(listing)
    parts = [collected(job.command)[1] for job in followers]
    assert len(parts) > 1 and sorted(sum(parts, [])) == whole
