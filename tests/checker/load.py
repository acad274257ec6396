"""Clients, and a probe of each node, work on a cluster, and record all that they see.

Standard library only. The token is read from CHOLLA_TOKEN.
"""

import argparse
import contextlib
import itertools
import json
import math
import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from . import eraser, piecemeal, rationed, record, workload
from .client import Client, Denied, GaveUp, is_success, new_key

SHARED_SITES = [40, 300, 700, 1200]
ORDINARY_CLIENTS, WIDE_CLIENTS = 9, 2  # One more is wide and multiscale, and one has the cluster optimize its fits.
ANALYSTS, ANALYST_SIZES = 12, [1, 1.1, 1.25]
MOST_PROBES = 32
HANG_SECONDS = 30
MOST_TWINS = 6
# A point's factor can depend on those of the last 64 in its fit that are very near it. This share covers them.
NEAR_WINDOW, NEAR_SHARE = 64, 1e-3
STUBBORN_SITES, NEW_SITES = 3000, 600
HOURLY_SITES = 20_000  # The fewest for which variances and predictors are kept.
MOST_INVERTED_SITES = 3000  # For gradients and maps, whose references cost far more than a factor.
ANALYST_HELP = "twelve analysts, with datasets at least this large, take the place of the nine small clients"
STORED_HELP = "one more client spans the cluster with a dataset this large; from 80000 sites it has a stored form"


class Run:
    """What the clients share."""

    def __init__(self, urls, token, folder, seed, wide_sites=6000, patience=120, analyst_sites=0, stored_sites=0):
        self.urls, self.token, self.folder, self.seed = urls, token, Path(folder), seed
        self.wide_sites, self.patience, self.analyst_sites = wide_sites, patience, analyst_sites
        self.stored_sites = stored_sites
        for kept in ("datasets", "downloads"):
            (self.folder / kept).mkdir(parents=True, exist_ok=True)
        (self.folder / "run.json").write_text(json.dumps({"urls": urls, "seed": seed}))
        self.log = record.Log(self.folder / "record.jsonl")
        self.started, self.stopping = threading.Event(), threading.Event()
        self.deadline = record.now() + patience
        self.datasets, self.fits, self.ended, self.survivors = [], [], [], []
        self.erased, self.maps = [], []
        self.saved = {}  # By fit and `seq`, the requests of the fits whose survivors get twins.
        self.contents = {}  # The digest of each dataset that came in parts.
        self.gone = set()  # Nodes known to be destroyed, which the audit need not wait for.

    def is_out_of_patience(self):
        return record.now() > self.deadline

    def stop(self):
        self.deadline = record.now() + self.patience
        self.stopping.set()

    def work(self):
        """Loads the cluster until `stop`, lets all work end, and reads everything back."""
        setup = Client("setup", self)
        shared = [setup.upload(f"{n}.csv", workload.csv(n, self.seed + n)) for n in SHARED_SITES]
        wide = setup.upload("wide.csv", workload.csv(self.wide_sites, self.seed))
        if self.analyst_sites:
            sizes = [round(share * self.analyst_sites) for share in ANALYST_SIZES]
            large = [setup.upload(f"large-{n}.csv", workload.csv(n, self.seed - n)) for n in sizes]
            jobs = [(analyst_client, f"analyst-{i}", large) for i in range(ANALYSTS)]
        else:
            jobs = [(ordinary_client, f"ordinary-{i}", shared) for i in range(ORDINARY_CLIENTS)]
        jobs += [(wide_client, f"wide-{i}", wide) for i in range(WIDE_CLIENTS)]
        jobs += [(multiscale_client, "multiscale", wide, workload.wide_multiscale, 3)]
        jobs += [(multiscale_client, "far-field", wide, workload.far_field, 1)]
        if self.stored_sites:
            jobs += [(stored_client, "stored", workload.strip(self.stored_sites, self.seed))]
            strips = (workload.strip(HOURLY_SITES, self.seed + 2, scale) for scale in (1, -0.9, 1.2))
            hours = [setup.upload(f"hour-{nth}-{workload.STRIP_FILE}", csv) for nth, csv in enumerate(strips)]
            jobs += [(hourly_client, "hourly", hours, shared[-1]), (batch_client, "batch", hours[0])]
        inverted = min(MOST_INVERTED_SITES, self.wide_sites // 3)
        field = setup.upload("field.csv", workload.csv(inverted, self.seed + 1))
        jobs += [(gradient_client, "gradient", field), (mapping_client, "mapping", field, shared[-1])]
        jobs += [(optimizing_client, "optimizing", shared[1])]
        faint = min(STUBBORN_SITES, self.wide_sites)
        jobs += [(stubborn_client, "stubborn", setup.upload("faint.csv", workload.csv(faint, self.seed, 0.05)), faint)]
        jobs += [(eraser.erase, "eraser"), (historian, "historian"), (newcomer, "newcomer")]
        panel = piecemeal.upload(setup, "panel.csv", piecemeal.split(workload.panel(inverted, self.seed), 3))
        jobs += [(piecemeal.share_parts, "piecemeal"), (network_client, "network", panel)]
        jobs += [(piecemeal.linger, "lingering")]
        jobs += [(rationed.fill_quota, "rationed", *rationed.enrol(setup))]
        probed = range(min(len(self.urls), MOST_PROBES))
        jobs += [(probe, f"probe-{node}", node, setup.open_fit(shared[0])) for node in probed]
        self.deadline = math.inf
        self.started.set()
        self._all_at_once(jobs)
        self.deadline = record.now() + self.patience
        self._all_at_once(
            [(use_every_dataset, "datasets"), (download_every_file, "maps"), (repeat_calmly, "twins", wide, shared[1])]
        )
        self.deadline = record.now() + self.patience
        self._all_at_once([(audit, f"audit-{node}", node) for node in probed])

    def _all_at_once(self, jobs):
        def attend(job, name, *arguments):
            try:
                job(Client(name, self), *arguments)
            except GaveUp:
                self.log.write(client=name, op="gave_up", done=record.now())
            except Denied:
                pass

        with ThreadPoolExecutor(len(jobs)) as pool:
            for future in [pool.submit(attend, *job) for job in jobs]:
                future.result()


def rounds(client):
    """Counts until the run stops."""
    return itertools.takewhile(lambda _: not client.run.stopping.is_set(), itertools.count())


def ordinary_client(client, shared):
    rng = client.rng
    for turn in rounds(client):
        with contextlib.suppress(Denied):
            if rng.random() < 0.4:
                csv = workload.csv(rng.randrange(20, 400), rng.random())
                dataset = client.upload(f"{client.name}-{turn}.csv", csv)
            else:
                dataset = rng.choice(shared)
            fit = client.open_fit(dataset)
            for _ in itertools.islice(rounds(client), rng.randint(2, 6)):
                run_batch(client, fit, [workload.ordinary(rng) for _ in range(rng.randint(1, 6))])
                time.sleep(rng.uniform(0, 0.6))


def analyst_client(client, large):
    rng = client.rng
    for _ in rounds(client):
        with contextlib.suppress(Denied):
            fit = client.open_fit(rng.choice(large))
            for _ in itertools.islice(rounds(client), rng.randint(5, 50)):
                run_batch(client, fit, [workload.analyst(rng) for _ in range(rng.randint(1, 3))])


def newcomer(client):
    """Spans the cluster with data that no node has yet, so that a sick disk is met at once."""
    for turn in rounds(client):
        with contextlib.suppress(Denied):
            dataset = client.upload(f"{client.name}-{turn}.csv", workload.csv(NEW_SITES, client.rng.random()))
            request = {"parameters": workload.parameters(client.rng), "nodes": len(client.run.urls), "tile": 64}
            run_batch(client, client.open_fit(dataset), [request], cancels=0)
        client.run.stopping.wait(4)


def stubborn_client(client, dataset, sites):
    fit = client.open_fit(dataset)
    first = {"parameters": workload.parameters(client.rng, workload.SHAPES[1:2])}
    _, known = run_batch(client, fit, [first], cancels=0)[-1]
    for _ in rounds(client):
        with contextlib.suppress(Denied):
            if known["state"] == "saved":
                run_batch(client, fit, [workload.stubborn(client.rng, known, sites)])
        client.run.stopping.wait(2)


def historian(client):
    """Reads results of any age from any node, since old ones are kept elsewhere than new ones."""
    for turn in rounds(client):
        if client.run.ended:
            fit, seq = client.rng.choice(client.run.ended)
            client.hop()
            if turn % 40:
                client.exchange(client.node, "read", f"/v1/fits/{fit}/evaluations/{seq}", fit=fit, seq=seq)
            else:
                client.exchange(client.node, "tail", f"/v1/fits/{fit}/evaluations?from={seq}", fit=fit, seq=seq)
        time.sleep(0.1)


def wide_client(client, dataset):
    fit, rng = client.open_fit(dataset), client.rng
    for _ in rounds(client):
        requests = [workload.wide(rng, len(client.run.urls))]
        if rng.random() < 0.3:
            requests.append(workload.quick(rng))
        note_survivors(client, fit, requests)


def multiscale_client(client, dataset, draw, batch):
    """These are over so soon that it takes a batch to have one running whenever a node fails."""
    fit = client.open_fit(dataset)
    for _ in rounds(client):
        note_survivors(client, fit, [draw(client.rng, len(client.run.urls)) for _ in range(batch)])


def stored_client(client, csv):
    """A fit's first evaluation chooses the predictors, and the later ones fetch them from the nodes that keep them.
    Each fit has the rows in other parts, so that its gang must order them again."""
    for turn in rounds(client):
        with contextlib.suppress(Denied):
            dataset = piecemeal.upload(client, workload.STRIP_FILE, piecemeal.split(csv, 2 + turn))
            more, fields = workload.along_the_strip(client.rng)
            fit, shape = client.open_fit(dataset), client.rng.choice(workload.STRIP_SHAPES)
            for _ in itertools.islice(rounds(client), 4):
                request = {"parameters": workload.parameters(client.rng, [shape]) | more, "nodes": len(client.run.urls)}
                run_batch(client, fit, [request | fields], cancels=0)


def hourly_client(client, hours, new_sites):
    """Maps other values at the same sites, so that all but the first may take the variances that it left."""
    fits = [client.open_fit(dataset) for dataset in hours]
    for _ in rounds(client):
        parameters = workload.parameters(client.rng, workload.STRIP_SHAPES)
        for fit, _ in zip(client.rng.sample(fits, len(fits)), rounds(client), strict=False):
            with contextlib.suppress(Denied):
                make_maps(client, fit, [{"parameters": parameters, "predict_at": new_sites, "map_only": True}])


def batch_client(client, dataset):
    """A new fit's near points await the first one's predictors. Often one of them is cancelled."""
    for _ in rounds(client):
        with contextlib.suppress(Denied):
            shapes, gangs = [client.rng.choice(workload.STRIP_SHAPES)], (2, len(client.run.urls))
            points = (workload.parameters(client.rng, shapes) for _ in range(3))
            requests = [{"parameters": point, "nodes": client.rng.choice(gangs)} for point in points]
            run_batch(client, client.open_fit(dataset), requests, cancels=0.5)


def network_client(client, dataset):
    fit = client.open_fit(dataset)
    for _ in itertools.chain([None], rounds(client)):
        with contextlib.suppress(Denied):
            run_batch(client, fit, [workload.network(client.rng, len(client.run.urls)) for _ in range(3)])
        client.run.stopping.wait(0.3)


def gradient_client(client, dataset):
    fit = client.open_fit(dataset)
    for _ in itertools.chain([None], rounds(client)):
        with contextlib.suppress(Denied):
            draws = workload.gradient, workload.gradient, workload.other_covariance
            run_batch(client, fit, [draw(client.rng, len(client.run.urls)) for draw in draws])


def mapping_client(client, dataset, new_sites):
    fit = client.open_fit(dataset)
    for _ in itertools.chain([None], rounds(client)):
        with contextlib.suppress(Denied):
            make_maps(client, fit, [workload.kriging(client.rng, len(client.run.urls), new_sites) for _ in range(2)])


def make_maps(client, fit, requests):
    """Downloads each result as soon as it is saved, and then one of any age."""
    for _, evaluation in run_batch(client, fit, requests):
        if file := evaluation.get("prediction", {}).get("file"):
            client.run.maps.append(file)
            client.download(file)
            client.download(client.rng.choice(client.run.maps))


def note_survivors(client, fit, requests):
    with contextlib.suppress(Denied):
        for request, evaluation in run_batch(client, fit, requests):
            if evaluation["state"] == "saved":
                client.run.saved[fit, evaluation["seq"]] = request
                if evaluation["report"]["nodes_lost"]:
                    client.run.survivors.append((fit, evaluation["seq"]))


def run_batch(client, fit, requests, cancels=0.12):
    """Keeps a batch in flight, and resubmits whatever is refused as retryable."""
    rng, ended = client.rng, []
    while requests:
        flying = [(client.submit(fit, request), request) for request in requests]
        flying = [(seq, request) for seq, request in flying if seq is not None]
        if flying and rng.random() < cancels:
            client.cancel(fit, rng.choice(flying)[0])
        if rng.random() < 0.3:
            client.list(fit)
        requests = []
        # Last first, then from other nodes: by then all the earlier ones must have ended too.
        for seq, request in reversed(flying):
            evaluation = client.outcome(fit, seq)
            ended.append((request, evaluation))
            if evaluation["state"] == "failed" and evaluation["error"]["retryable"]:
                requests.append(request)
            if rng.random() < 0.5:
                client.hop()
    return ended


def optimizing_client(client, dataset):
    for turn in rounds(client):
        with contextlib.suppress(Denied):
            client.follow(client.open_fit(dataset, optimize={"method": "multiscale"} if turn % 3 == 2 else {}))


def probe(client, node, fit):
    """Never fails over, so it sees what a cut-off, stale or lonely node tells its clients."""

    def write():
        request = {"parameters": workload.parameters(client.rng)}
        path = f"/v1/fits/{fit}/evaluations"
        client.exchange(node, "submit", path, request, HANG_SECONDS, key=new_key(), fit=fit, once=True)

    def read():
        other, seq = client.rng.choice(client.run.ended[-30:])
        path = f"/v1/fits/{other}/evaluations/{seq}"
        client.exchange(node, "read", path, timeout=HANG_SECONDS, fit=other, seq=seq)

    client.exchange(node, "intrude", f"/v1/fits/{fit}/evaluations", token=new_key())
    with ThreadPoolExecutor(2 * HANG_SECONDS) as pool:
        for turn in rounds(client):
            if turn % 2 == 0:
                pool.submit(write)
            if client.run.ended:
                pool.submit(read)
            time.sleep(0.5)
    for evaluation in (client.list(fit) or {}).get("evaluations", [])[-1:]:
        client.outcome(fit, evaluation["seq"])


def use_every_dataset(client):
    """A long run has a thousand, so each is given the whole patience."""
    for dataset in client.run.datasets:
        client.run.deadline = record.now() + client.run.patience
        with contextlib.suppress(Denied):
            request = {"parameters": workload.parameters(client.rng, workload.SHAPES[:1])}
            fit = client.open_fit(dataset)
            client.outcome(fit, client.submit(fit, request))


def download_every_file(client):
    for file in [*client.run.maps, *client.run.contents]:
        client.download(file)


def repeat_calmly(client, wide, optimized):
    """Fault-free twins of evaluations that lost a node, and of the optimized fits."""
    for route in (False, None), (True, None), (True, "far_field"):
        survivors = [it for it in client.run.survivors if route_of(client.run.saved[it]) == route]
        for survivor in client.rng.sample(survivors, min(len(survivors), MOST_TWINS)):
            make_twin(client, wide, survivor)
    client.follow(client.open_fit(optimized, optimize={}))


def route_of(request):
    return request.get("method") == "multiscale", request.get("product")


def make_twin(client, dataset, survivor):
    """The same request in a new fit, after the same near points."""
    (old_fit, last), saved = survivor, client.run.saved
    seqs = [last]
    for seq in reversed(range(last)):
        earlier = saved.get((old_fit, seq))
        if earlier and any(later - seq <= NEAR_WINDOW and are_near(earlier, saved[old_fit, later]) for later in seqs):
            seqs.append(seq)
    fit = client.open_fit(dataset)
    for seq in reversed(seqs):
        client.outcome(fit, client.submit(fit, saved[old_fit, seq], twin=True))


def are_near(request, other):
    ours, theirs = request["parameters"], other["parameters"]
    return ours.keys() == theirs.keys() and all(math.isclose(ours[it], theirs[it], rel_tol=NEAR_SHARE) for it in ours)


def audit(client, node):
    """Reads every fit back from one node, unless it stays silent."""
    reads = [("list", f"/v1/fits/{fit}/evaluations", {"fit": fit}) for fit in client.run.fits + client.run.erased]
    for op, path, about in [*reads, ("fits", "/v1/fits", {})]:
        deadline = record.now() + HANG_SECONDS
        while True:
            status, answer = client.exchange(node, op, path, timeout=HANG_SECONDS, audit=True, **about)
            if is_success(status) or answer.get("error", {}).get("retryable") is False:
                break
            if record.now() > deadline or node in client.run.gone:
                return
            time.sleep(0.5)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--server", required=True, help="URL,URL,...; fault logs count nodes in this order")
    parser.add_argument("--out", required=True, help="folder for the record")
    parser.add_argument("--seconds", type=float, default=120, help="heal all faults before these end")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--wide-sites", type=int, default=6000, help="size of the cluster-wide evaluations")
    parser.add_argument("--patience", type=float, default=120, help="seconds for work to end afterwards")
    parser.add_argument("--analyst-sites", type=int, default=0, help=ANALYST_HELP)
    parser.add_argument("--stored-sites", type=int, default=0, help=STORED_HELP)
    options = parser.parse_args()
    urls, token = options.server.split(","), os.environ["CHOLLA_TOKEN"]
    sites = options.analyst_sites, options.stored_sites
    run = Run(urls, token, options.out, options.seed, options.wide_sites, options.patience, *sites)
    load_for(run, options.seconds)
    print(f"recorded {len(run.ended)} outcomes in {options.out}")


def load_for(run, seconds):
    timer = threading.Thread(
        target=lambda: (run.started.wait(), time.sleep(seconds), run.stop()), daemon=True
    )
    timer.start()
    run.work()


if __name__ == "__main__":
    main()
