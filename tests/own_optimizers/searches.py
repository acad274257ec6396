"""An optimizer, and a way of sending its points. Each search returns the point where it ended."""

import json
import multiprocessing
import os
import socket
import subprocess
import warnings
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

import cholla
import numpy as np
from scipy.optimize import minimize

from .problem import pick

WORKERS = 3
MOST_ITERATIONS = 60


@dataclass
class Search:
    language: str
    optimizer: str
    way: str
    # A loop leaves its differences to the optimizer.
    is_central: bool

    def __str__(self):
        differences = "its own" if self.way == "loop" else "central" if self.is_central else "forward"
        return f"{self.language}'s {self.optimizer} with {differences} differences, by {self.way}"


def draw(rng, has_bounds):
    if rng.random() < 0.65:
        optimizer = pick(rng, "L-BFGS-B", "L-BFGS-B", "SLSQP", *["BFGS"] * (not has_bounds))
        return Search("Python", optimizer, pick(rng, "loop", "batch", "threads", "fork", "spawn"), rng.random() < 0.4)
    optimizer = pick(rng, "L-BFGS-B", "nlminb", *["BFGS", "nlm"] * (not has_bounds))
    way = "loop" if optimizer == "nlm" else pick(rng, "loop", "batch", "fork", "spawn")
    return Search("R", optimizer, way, rng.random() < 0.4)


def in_python(search, coordinates, logliks):
    """`logliks` takes a list of sets of parameters."""
    count, rng = len(coordinates.names), np.random.default_rng(0)

    def with_gradient(point):
        steps = np.diag((6e-6 if search.is_central else 1.5e-8) * np.maximum(abs(point), 1))
        points = np.vstack([point, point + steps, *[point - steps] * search.is_central])
        values, order = np.zeros(len(points)), rng.permutation(len(points))
        values[order] = -np.array(list(logliks([coordinates.parameters(it) for it in points[order]])))
        behind = values[count + 1 :] if search.is_central else values[0]
        return values[0], np.nan_to_num((values[1 : count + 1] - behind) / steps.diagonal() / (1 + search.is_central))

    def alone(point):
        return -next(iter(logliks([coordinates.parameters(point)])))

    objective, options = (alone if search.way == "loop" else with_gradient), {"maxiter": MOST_ITERATIONS}
    with warnings.catch_warnings(action="ignore", category=RuntimeWarning):
        return minimize(
            objective,
            coordinates.start,
            method=search.optimizer,
            jac=search.way != "loop",
            bounds=coordinates.bounds,
            options=options,
        ).x


def in_r(search, coordinates, bench, problem=None, loglik=None):
    """On the cluster's likelihood of a `problem`, or else on a `loglik` of ours, which R calls through a socket."""
    cluster, folder, library = bench
    with socket.create_server(("127.0.0.1", 0)) as server:
        task = {"search": vars(search), "coordinates": vars(coordinates), "iterations": MOST_ITERATIONS}
        task |= {"model": problem.arguments()} if problem else {"port": server.getsockname()[1]}
        (folder / "task.json").write_text(json.dumps(task, default=lambda it: it.tolist()))
        if problem:
            problem.dense.data.to_csv(folder / "data.csv", index=False)
        variables = {"R_LIBS": library, "CHOLLA_SERVER": ",".join(cluster.urls), "CHOLLA_TOKEN": cluster.token}
        command, pipe = ["Rscript", Path(__file__).with_name("search.R")], subprocess.PIPE
        with subprocess.Popen(command, cwd=folder, env=os.environ | variables, stdout=pipe, stderr=pipe) as process:
            if not problem:
                server.settimeout(300)
                with server.accept()[0] as connection, connection.makefile("rwb") as stream:
                    while numbers := stream.read(8 * len(coordinates.held)):
                        found = loglik(dict(zip(coordinates.held, np.frombuffer(numbers), strict=True)))
                        stream.write(np.float64(found).tobytes())
                        stream.flush()
            output, errors = process.communicate()
    if process.returncode:
        raise RuntimeError(errors.decode())
    return np.array(output.split(), float)


def on_dense(search, coordinates, bench, loglik):
    if search.language == "R":
        return in_r(search, coordinates, bench, loglik=loglik)
    return in_python(search, coordinates, lambda some: map(loglik, some))


def on_cluster(search, problem, bench):
    if search.language == "R":
        return in_r(search, problem.coordinates, bench, problem)
    with ExitStack() as stack:
        cluster = stack.enter_context(cholla.Cluster(bench[0].urls, bench[0].token))
        model = cholla.Model(problem.dense.data, **problem.arguments(), cluster=cluster)
        if search.way in ("loop", "batch"):
            return in_python(search, problem.coordinates, model.logliks)
        if search.way == "threads":
            pool = stack.enter_context(ThreadPoolExecutor(WORKERS))
        else:
            pool = stack.enter_context(ProcessPoolExecutor(WORKERS, multiprocessing.get_context(search.way)))
        return in_python(search, problem.coordinates, lambda some: pool.map(model.loglik, some))
