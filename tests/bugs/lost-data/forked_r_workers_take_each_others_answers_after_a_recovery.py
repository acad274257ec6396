"""R's forked workers returned each other's log-likelihoods, in silence, if `cholla recover` fell within their calls.

Workers of `mclapply` share one `cholla_likelihood`. Some have submitted their points when two of three voters are lost
for good, and the third lagged. The others submit just after the recovery, and are given the lost `seq`s.

A right program gives each worker its own number, or an error.
"""

import os
import signal
import subprocess

from _storage_nodes import Nodes
from cluster import wait_until
from r_package import r_library
from samples import POINT, SLOW, sites
from verdict import needs, verdict

EARLY, WORKERS = 2, 4
SESSION = f"""
await <- function(file) while (!file.exists(file)) Sys.sleep(0.02)
loglik <- cholla::cholla_likelihood(value ~ 1, read.csv("data.csv"), coords = ~ x + y)
at <- function(k) loglik(c(k^2, 0.1, 0.5, 0.05))
alone <- sapply(1:{WORKERS}, at)
file.create("ready")
forked <- parallel::mclapply(1:{WORKERS}, mc.cores = {WORKERS}, function(k) {{
  await(if (k <= {EARLY}) "early" else "late")
  tryCatch(at(k), error = function(...) NA)
}})
write(rbind(alone, unlist(forked)), "answers", ncolumns = 2)
"""


def wrong_answers(survivor_lags):
    with Nodes(5, seeds=3, flags=["--failure-timeout=2"]) as nodes:
        nodes.found()
        folder, long_fit = nodes.directory, nodes.new_fit(nodes.upload(sites(3000)))
        (folder / "data.csv").write_bytes(sites(3000, 1))
        variables = {"CHOLLA_SERVER": nodes.urls[2], "CHOLLA_TOKEN": nodes.token, "R_LIBS": r_library()}
        session = subprocess.Popen(
            ["Rscript", "-e", SESSION], cwd=folder, env=os.environ | variables, start_new_session=True
        )
        try:
            wait_until((folder / "ready").exists, "R's first answers")
            fit = nodes.request("GET", "/v1/fits")["fits"][-1]["id"]
            if survivor_lags:
                nodes.kill(2, sent=signal.SIGINT)
                nodes.await_ready(0)
            # Other work keeps the nodes busy, so that the early points are still unanswered when the voters go.
            nodes.submit(long_fit, POINT, nodes=3, **SLOW)
            (folder / "early").touch()
            wait_until(
                lambda: nodes.request("GET", f"/v1/fits/{fit}")["evaluations"] == WORKERS + EARLY, "the early points"
            )
            # A machine that is lost falls silent, so the early workers wait some seconds before they ask another.
            for node in 0, 1:
                nodes.processes[node].send_signal(signal.SIGSTOP)
            nodes.kill(2)
            assert nodes.recover(2, 3, 4).returncode == 0
            nodes.seed_addresses = nodes.addresses[2:]
            nodes.restart(3, 4, 2)
            (folder / "late").touch()
            assert session.wait(100) == 0
        finally:
            if session.poll() is None:
                os.killpg(session.pid, signal.SIGKILL)
        pairs = [line.split() for line in (folder / "answers").read_text().splitlines()]
        print(pairs)
        return [(got, own) for own, got in pairs if got != "NA" and abs(float(got) / float(own) - 1) > 1e-5]


needs("Rscript")
control = wrong_answers(survivor_lags=False)
assert not control, control
# A worker that asks before another has taken its seq hears `not_found`, and rightly begins again.
wrong = wrong_answers(survivor_lags=True) or wrong_answers(survivor_lags=True)
verdict(bool(wrong), f"{len(wrong)} workers got another's log-likelihood, as (got, own): {wrong}; right is none")
