"""Clients that send their datasets in parts. One shares parts between them, and one keeps its uploads open."""

import contextlib
import gzip
import hashlib
import itertools

from . import workload
from .client import Denied, needed

# With this much more in each of so many rows, a part is over 1 MiB, and so nodes keep its numbers beside its text.
PADDING, PADDED_ROWS = b",".join([b"n" * 3000] * 2), 200
MOST_OPEN = 12


def split(csv, count):
    header, *rows = csv.splitlines(keepends=True)
    return [header + b"".join(rows[len(rows) * k // count : len(rows) * (k + 1) // count]) for k in range(count)]


def upload(client, name, parts, encode=lambda part: part):
    """Each part goes through another node, in no order. None is sent again once acknowledged, so none may be lost."""
    return _upload_all_but(0, client, name, parts, encode)()


def _upload_all_but(count, client, name, parts, encode=bytes):
    """Holds so many parts back. Returns a function that sends those, and gives the dataset."""
    header = parts[0].splitlines(keepends=True)[0]
    (client.run.folder / "datasets" / name).write_bytes(header + b"".join(part[len(header) :] for part in parts))
    sent = [encode(part) for part in parts]
    places = client.rng.sample(range(len(sent)), len(sent))
    begun = _begin(client, sent, places[count:])

    def finish():
        _send(client, begun, sent, places[:count])
        client.hop()
        query = client.rng.choice(["", "?missing=none"])
        dataset = needed(client.write("upload", f"/v1/uploads/{begun}/finish{query}", b"", file=name, ends=begun))["id"]
        client.run.contents[dataset] = hashlib.sha256(b"".join(sent)).hexdigest()
        client.run.datasets.append(dataset)
        return dataset

    return finish


def linger(client):
    """Each upload stays open for a minute or so, and the first until the end. So every fault meets several."""
    unfinished = []
    for turn in itertools.count():
        with contextlib.suppress(Denied):
            parts = split(workload.csv(200, client.rng.random()), 4)
            unfinished.append(_upload_all_but(turn % 2, client, f"{client.name}-{turn}.csv", parts))
            if len(unfinished) > MOST_OPEN:
                client.download(unfinished.pop(client.rng.randrange(1, MOST_OPEN))())
        if client.run.stopping.wait(5):
            break
    for finish in unfinished:
        with contextlib.suppress(Denied):
            finish()


def share_parts(client):
    for turn in itertools.count():
        with contextlib.suppress(Denied):
            _one_life(client, f"{client.name}-{turn}", is_padded=turn % 5 == 1)
        if client.run.stopping.wait(2):
            return


def _one_life(client, name, is_padded):
    run, rng = client.run, client.rng
    count = 3 if is_padded else rng.choice([2, 3, 5, 20])
    parts = split(workload.csv(count * PADDED_ROWS if is_padded else 400, rng.random()), count)
    encode = _padded if is_padded else rng.choice([bytes, lambda part: gzip.compress(part, mtime=0)])
    abandoned = _begin(client, [encode(part) for part in parts], [count - 1])
    both = [upload(client, f"{name}.csv", parts, encode), upload(client, f"{name}-tail.csv", parts[1:], encode)]
    doomed, kept = rng.sample(both, 2)
    run.datasets.remove(doomed)
    del run.contents[doomed]
    client.insist("delete_dataset", f"/v1/datasets/{doomed}", dataset=doomed)
    client.insist("cancel_upload", f"/v1/uploads/{abandoned}", upload=abandoned)
    client.hop()
    client.exchange(client.node, "progress", f"/v1/uploads/{abandoned}", upload=abandoned)
    fit = client.open_fit(kept)
    client.outcome(
        fit, client.submit(fit, {"parameters": workload.parameters(rng), "nodes": len(run.urls), "tile": 64})
    )
    client.download(kept)
    client.download(rng.choice(list(run.contents)))


def _begin(client, parts, places):
    begun = needed(client.write("begin_upload", "/v1/uploads", {"parts": len(parts)}))["id"]
    _send(client, begun, parts, places)
    return begun


def _send(client, begun, parts, places):
    for place in places:
        client.hop()
        needed(client.write("part", f"/v1/uploads/{begun}/parts/{place + 1}", parts[place], upload=begun))


def _padded(part):
    header, *rows = part.splitlines()
    return header + b",a,b\n" + b"".join(row + b"," + PADDING + b"\n" for row in rows)
