"""A command whose result cannot be written fails, and does not lose the result."""

import json
import os
import subprocess

import pytest
from cluster import BINARY, as_flags, cholla
from samples import POINT, sites


@pytest.fixture
def data(tmp_path):
    (tmp_path / "data.csv").write_bytes(sites(100))
    return tmp_path / "data.csv"


def onto_a_full_disk(*arguments, env=None):
    with open("/dev/full", "w") as full:
        command = [BINARY, *map(str, arguments)]
        return subprocess.run(command, stdout=full, stderr=subprocess.PIPE, text=True, env=os.environ | (env or {}))


@pytest.mark.parametrize("arguments", [["covariances"], ["covariances", "--json"], ["completions", "bash"]])
def test_it_fails(arguments):
    done = onto_a_full_disk(*arguments)
    assert done.returncode == 1 and "No space left" in done.stderr


def test_a_short_result_goes_to_standard_error(data):
    done = onto_a_full_disk("loglik", data, *as_flags(POINT), "--json")
    assert done.returncode == 1 and json.loads(done.stderr.splitlines()[-2])["state"] == "saved"


@pytest.mark.parametrize("flags", [[], ["--out", "/dev/full"]])
def test_a_map_goes_to_a_temporary_file(data, flags):
    arguments = ["predict", data, *as_flags(POINT), "--grid", 5]
    done = onto_a_full_disk(*arguments, *flags, env={"TMPDIR": str(data.parent)})
    [kept] = data.parent.glob("cholla-result-*")
    assert done.returncode == 1 and str(kept) in done.stderr
    assert len(kept.read_text().splitlines()) == len(cholla(*arguments).stdout.splitlines()) > 1


def test_a_closed_pipe_is_no_error(data):
    reading, writing = os.pipe()
    os.close(reading)
    done = subprocess.run([BINARY, "predict", data, *as_flags(POINT), "--grid", "30"], stdout=writing)
    os.close(writing)
    assert done.returncode == 0
