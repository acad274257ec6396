"""Files that the ledger does not know are set aside for 14 days, are listed, and come back if it wants them (P94)."""

import contextlib
import os
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

import pytest
from cluster import wait_until
from samples import POINT

sys.path.append(str(Path(__file__).parent / "bugs/lib"))
from _forgotten_table import TABLE, copies_after, copies_in, copies_left, let_days_pass, make_known, make_lasting
from _storage_nodes import Nodes, patiently

DAY = 24 * 3600


def listed(nodes, **options):
    return [node["set_aside"] for node in nodes.request("GET", "/v1/status", **options)["nodes"] if "set_aside" in node]


def swap_ledger(nodes, other):
    nodes.kill(0)
    own = (ledger := nodes.data(0) / "ledger.redb").read_bytes()
    ledger.write_bytes(other or own)
    nodes.restart(0)
    return own


@contextlib.contextmanager
def forgetful(datasets_at=None):
    """A cluster of one that has forgotten the table. Yields it with the table's id, and the ledger that has it."""
    with Nodes(1, seeds=1) as nodes:
        nodes.found()
        if datasets_at:
            shutil.rmtree(nodes.data(0) / "datasets", ignore_errors=True)
            (nodes.data(0) / "datasets").symlink_to(datasets_at)
        older = swap_ledger(nodes, None)
        dataset = nodes.upload(TABLE)
        newer = swap_ledger(nodes, older)
        wait_until(lambda: listed(nodes), "the status to list the file")
        assert not copies_in(nodes, "datasets")
        yield nodes, dataset, newer


def test_a_forgotten_file_is_listed_for_operators_and_erased_after_14_days():
    with forgetful() as (nodes, _, _):
        (aside,) = listed(nodes)
        (file,) = aside["files"]
        path = Path(aside["folder"], file["name"])
        assert (aside["count"], aside["bytes"], path.read_bytes()) == (1, len(TABLE), TABLE)
        assert 13.9 * DAY < file["seconds_left"] <= 14 * DAY
        shown = nodes.command("status").stdout
        assert "Set aside: 1 file" in shown and str(path) in shown
        assert not listed(nodes, token=nodes.request("POST", "/v1/tokens", {"name": "ann"})["token"])
        assert copies_after(nodes, 13.9) == 1
        swap_ledger(nodes, None)
        assert copies_after(nodes, 0.1) == 0
        assert not listed(nodes) and "Set aside" not in nodes.command("status").stdout


@pytest.mark.parametrize("has_its_own_disk", [False, True])
def test_a_file_comes_back_with_its_ledger_even_on_its_last_day(has_its_own_disk):
    with contextlib.ExitStack() as stack:
        disk = has_its_own_disk and stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
        nodes, dataset, newer = stack.enter_context(forgetful(disk))
        nodes.kill(0)
        for path in nodes.data(0).glob("datasets.superseded/*"):
            os.utime(path, (time.time() - 15 * DAY,) * 2)
        swap_ledger(nodes, newer)
        assert nodes.evaluate(nodes.new_fit(dataset), POINT)["state"] == "saved"
        assert copies_after(nodes, 15) == copies_in(nodes, "datasets") == 1
        assert not listed(nodes)


def test_a_loan_of_the_same_table_does_not_take_the_forgotten_one_with_it():
    with forgetful() as (nodes, _, _):
        nodes.request("POST", "/v1/datasets?loan=77", TABLE)
        nodes.request("DELETE", "/v1/loans/77")
        assert copies_after(nodes, 1) == 1 and listed(nodes)


def test_what_an_earlier_release_kept_for_good_gets_14_days_from_the_upgrade():
    with Nodes(1, seeds=1) as nodes:
        nodes.found()
        (folder := nodes.data(0) / "datasets.superseded").mkdir()
        (old := folder / ("a" * 64)).write_bytes(TABLE)
        os.utime(old, (time.time() - 100 * DAY,) * 2)
        assert [copies_after(nodes, days) for days in (13, 1)] == [1, 0]


@pytest.mark.parametrize("count", [1, 3])
def test_real_deletions_leave_nothing_after_restarts_nor_on_a_node_that_was_down(count):
    with Nodes(count, seeds=count) as nodes:
        nodes.found()
        dataset = nodes.upload(TABLE)
        wait_until(lambda: copies_in(nodes, "datasets") == count, "all copies")
        nodes.kill(*range(count))
        nodes.restart(*range(count))
        let_days_pass(nodes, 0)
        down = range(2, count)
        nodes.kill(*down)
        assert isinstance(patiently(lambda: nodes.request("DELETE", f"/v1/datasets/{dataset}"), 60), dict)
        nodes.restart(*down)
        assert copies_after(nodes, 0) == 0


def test_older_ledgers_on_all_voters_erase_no_table_that_was_deleted_and_uploaded_again():
    with Nodes(2, seeds=2) as nodes:
        nodes.found()
        nodes.request("DELETE", f"/v1/datasets/{nodes.upload(TABLE)}")
        wait_until(lambda: not copies_in(nodes, "datasets*"), "the erasure")
        nodes.kill(0, 1)
        older = {path: path.read_bytes() for path in nodes.directory.glob("node-*/*") if path.is_file()}
        nodes.restart(0, 1)
        nodes.upload(TABLE)
        nodes.kill(0, 1)
        for path, content in older.items():
            path.write_bytes(content)
        nodes.restart(0, 1)
        wait_until(lambda: not copies_in(nodes, "datasets"), "the sweep")
        assert copies_in(nodes, "datasets.superseded")


def ledgers_of(nodes):
    return {path: path.read_bytes() for path in nodes.directory.glob("node-*/ledger.redb")}


def put_back(files):
    for path, content in files.items():
        path.write_bytes(content)


@pytest.mark.parametrize("known_as", ["loan", "another's", "last part"])
@pytest.mark.parametrize("seconds, copies", [(0, 1), (3, 3)])
def test_older_ledgers_on_all_voters_erase_no_table_that_they_know_as_something_else(known_as, seconds, copies):
    with Nodes(3, seeds=3) as nodes:
        nodes.found()
        path = make_known(nodes, known_as)
        wait_until(lambda: copies_in(nodes, "datasets") == 3, "all copies")
        nodes.kill(0, 1, 2)
        older = ledgers_of(nodes)
        nodes.restart(0, 1, 2)
        make_lasting(nodes, known_as, path)
        time.sleep(seconds)
        nodes.kill(0, 1, 2)
        put_back(older)
        nodes.restart(0, 1, 2)
        assert copies_left(nodes, path) >= copies


@pytest.mark.parametrize("count", [1, 3])
def test_older_ledgers_erase_no_lent_table_that_a_fit_has_kept(count):
    with Nodes(count, seeds=count) as nodes:
        nodes.found()
        dataset = nodes.request("POST", "/v1/datasets?loan=77", TABLE)["id"]
        time.sleep(2)
        for process in nodes.processes.values():
            process.send_signal(signal.SIGSTOP)
            os.waitpid(process.pid, os.WUNTRACED)
        older = ledgers_of(nodes)
        for process in nodes.processes.values():
            process.send_signal(signal.SIGCONT)
        nodes.new_fit(dataset)
        nodes.kill(*range(count))
        put_back(older)
        nodes.restart(*range(count))
        assert copies_left(nodes, "/v1/loans/77") >= 1


@pytest.mark.parametrize("has_an_older_ledger", [False, True])
def test_a_cluster_of_one_that_grows_sets_files_aside_only_under_an_older_ledger(has_an_older_ledger):
    with Nodes(3, seeds=1) as nodes:
        nodes.found()
        path = make_known(nodes, "loan")
        older = swap_ledger(nodes, None)
        if has_an_older_ledger:
            make_lasting(nodes, "loan", path)
            nodes.kill(0)
            put_back({nodes.data(0) / "ledger.redb": older})
        nodes.seeds = 3
        nodes.grow_to(0, 1, 2)
        assert bool(copies_left(nodes, path)) == has_an_older_ledger


@pytest.mark.parametrize("known_as", ["loan", "last part"])
def test_a_node_that_is_killed_as_it_acknowledges_a_table_keeps_it_under_a_ledger_of_a_moment_before(known_as):
    for _ in range(3):
        with Nodes(1, seeds=1) as nodes:
            nodes.found()
            path = make_known(nodes, known_as)
            nodes.processes[0].send_signal(signal.SIGSTOP)
            os.waitpid(nodes.processes[0].pid, os.WUNTRACED)
            older = ledgers_of(nodes)
            nodes.processes[0].send_signal(signal.SIGCONT)
            make_lasting(nodes, known_as, path)
            nodes.kill(0)
            put_back(older)
            nodes.restart(0)
            assert copies_left(nodes, path) == 1


def test_a_clock_that_jumps_ahead_or_a_long_stop_uses_up_none_of_the_14_days():
    with forgetful() as (nodes, _, _):
        assert copies_after(nodes, 13) == 1
        nodes.kill(0)
        for path in nodes.data(0).rglob("*"):
            os.utime(path, (path.stat().st_mtime - 400 * DAY,) * 2)
        nodes.restart(0)
        assert [copies_after(nodes, days) for days in (0.9, 0.2)] == [1, 0]
