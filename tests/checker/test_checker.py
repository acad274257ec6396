"""The promises hold under faults, and the judge would notice if they did not."""

import contextlib
import json
import random
import subprocess
import sys
import warnings
import zlib
from pathlib import Path

import pytest

from . import liar, workload
from .client import Client
from .history import History
from .judge import judge_folder
from .lab import Lab, default_binary
from .load import Run, load_for, make_twin
from .network import Loopback
from .reference import Reference
from .rules import answers, extras, ledger


def check(folder, *faults, more=()):
    command = [sys.executable, "-m", "checker", "--nodes", "5", "--wide-sites", "6000", "--out", folder]
    command += ["--binary", str(Path(default_binary()).resolve()), "--faults", ",".join(faults), *more]
    done = subprocess.run(command, cwd=Path(__file__).parents[1], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    if "SKIPPED" in done.stdout:
        warnings.warn("some faults were left out: they need root, namespaces, ip and nft", stacklevel=1)
    return json.loads((folder / "verdict.json").read_text())["covered"]


def test_promises_hold_under_faults(tmp_path):
    covered = check(tmp_path, "wipe", "isolate", "old_disk", "kill_two", "kill_all")
    assert covered["survived_a_loss"] and covered["survived_several_losses"], f"the faults hit nothing: {covered}"
    assert covered["multiscale_survived_a_loss"], f"the faults hit only one method: {covered}"


def test_promises_hold_while_every_zone_is_destroyed_in_turn(tmp_path):
    covered = check(tmp_path, "destroy_zones_in_turn", more=["--zones", "3", "--wide-sites", "600"])
    assert covered["racks_lost"] == 3 and covered["saved"], covered


def test_promises_hold_while_disks_fail_and_are_replaced(tmp_path):
    faults = "read_only_start", "fill_all_disks", "dead_disk", "replace_by_readiness"
    covered = check(tmp_path, *faults, more=["--wide-sites", "600"])
    assert covered["uploads_open_across_a_fault"] and covered["saved"], covered


def test_the_reference_for_a_strip_agrees_with_the_dense_one(tmp_path):
    for name in workload.STRIP_FILE, "dense.csv":
        (tmp_path / name).write_bytes(workload.strip(2500, seed=1))
    reference = Reference(tmp_path)
    for shape in workload.STRIP_SHAPES:
        point = workload.parameters(random.Random(1), [shape])
        assert reference.loglik(workload.STRIP_FILE, point) == pytest.approx(reference.loglik("dense.csv", point), rel=1e-13)


@pytest.fixture(scope="module")
def lab(tmp_path_factory):
    with Lab(default_binary(), tmp_path_factory.mktemp("lab"), Loopback(3)) as running:
        yield running


def test_a_twin_comes_after_the_same_near_points(lab, tmp_path):
    client = Client("twins", Run(lab.urls, lab.token, tmp_path, seed=1))
    dataset = client.upload("wide.csv", workload.csv(600, seed=1))
    fit, checksums = client.open_fit(dataset), []
    for variance in 16.8143, 25.0, 16.8166:
        parameters = {"variance": variance, "range": 0.2, "smoothness": 1.5, "nugget": variance / 10}
        request = {"parameters": parameters, "method": "multiscale"}
        seq = client.submit(fit, request)
        checksums.append(client.outcome(fit, seq)["report"]["checksum"])
        client.run.saved[fit, seq] = request
    make_twin(client, dataset, (fit, seq))
    twins = client.list(client.run.fits[-1])["evaluations"]
    assert twins[-1]["report"]["checksum"] == checksums[-1]
    assert len(twins) == 2


def record_through(lie, lab, folder):
    with contextlib.ExitStack() as stack:
        urls = [stack.enter_context(liar.proxy(url, lie)) for url in lab.urls]
        seed = zlib.crc32(type(lie).__name__.encode())  # Data of its own, on the shared cluster.
        load_for(Run(urls, lab.token, folder, seed, wide_sites=600), seconds=2)


@pytest.mark.parametrize(
    "lie, promise",
    [
        (liar.WrongNumber, "right_number"),
        (liar.EarlyAcknowledgement, "never_vanishes"),
        (liar.EarlyResult, "never_changes"),
        (liar.SwappedOrder, "in_order"),
        (liar.IgnoredKey, "once_for_each_key"),
        (liar.NeedlessRefusal, "survives_losses"),
        (liar.IgnoredDeletion, "stays_deleted"),
        (liar.WrongMethod, "right_method"),
    ],
)
def test_a_planted_bug_is_caught(lie, promise, lab, tmp_path):
    record_through(lie(), lab, tmp_path)
    broken, _ = judge_folder(tmp_path)
    assert promise in broken


@pytest.fixture(scope="module")
def honest(lab, tmp_path_factory):
    folder = tmp_path_factory.mktemp("honest")
    record_through(liar.Honest(), lab, folder)
    return folder


def test_an_honest_proxy_passes_unless_the_node_was_cut_off(honest, tmp_path):
    assert judge_folder(honest)[0] == {}
    # Had node 0 been alone all along, its acknowledgements could not have been on two disks.
    faults = tmp_path / "faults.jsonl"
    faults.write_text(json.dumps({"kind": "partition", "sides": [[0], [1, 2]], "start": 0}))
    assert list(ledger.needs_quorum(History.load(honest, faults)))


def test_a_forged_record_is_caught(honest):
    history, reference = History.load(honest, None), Reference(honest / "datasets")
    asked = [view.evaluation for view in history.outcomes("saved") if history.request_of(view)]

    history.acks("count_rationed")[0]["answer"]["fits"].pop()
    assert len(list(ledger.keeps_quota(history))) == 1

    next(it for it in history.acks("download") if it["expected"])["expected"] = "other bytes"
    assert len(list(ledger.right_content(history))) == 1

    # Well within 1e-8, but not within its bound.
    answer = min((it for it in asked if it["loglik"] < -100), key=lambda it: it["error_bound"])
    shift = 3 * (answer["error_bound"] + answers.REFERENCE_ROUNDING) * answer["loglik"]
    answer.update(loglik=answer["loglik"] + shift, logdet=answer["logdet"] - 2 * shift)
    assert ["claims a bound" in found for found in answers.right_number(history, reference)] == [True]

    next(it for it in asked if it["report"]["method"] == "cholesky")["report"]["product"] = "far_field"
    assert len(list(extras.right_product(history))) == 1

    answer = next(it for it in asked if "gradient" in it)
    step = 3 * (answer["gradient_error_bound"] + extras.REFERENCE_ERROR)
    answer["gradient"]["range"] += step * answer["information"]["range"]["range"] ** 0.5
    assert len(list(extras.right_gradient(history, reference))) == 1
    del answer["information"]
    assert ["withholds" in found for found in extras.right_gradient(history, reference)] == [True]

    # One row of one file is off: first in one download, and then in all.
    prediction = next(it["prediction"] for it in asked if "prediction" in it)
    first, *later = (it["answer"] for it in history.acks("download") if it["file"] == prediction["file"])
    rows = reference.download(first["digest"])
    rows.loc[7, "mean"] += 3 * prediction["mean_error_bound"] + 1e-8
    rows.to_csv(honest / "downloads" / "forged", index=False)
    for forged, complaint in ([first], "2 versions"), (later, "is off"):
        for download in forged:
            download["digest"] = "forged"
        assert [complaint in found for found in extras.right_map(history, reference)] == [True]
