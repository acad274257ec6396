"""Many clients of one analyst, in a process of their own, and a second analyst who does small work meanwhile."""

import asyncio
import collections
import contextlib
import multiprocessing
import resource
from concurrent.futures import ThreadPoolExecutor

from _access_http import connect, exchange
from _security import PARAMETERS, table
from cluster import Refused, wait_until


class Statuses(dict):
    """How often a crowd got each status. That is filled in at its end, while `answered` counts all the time."""

    def __init__(self, context):
        super().__init__()
        self.answered = context.RawValue("q")

    def await_answers(self, count=1):
        first = self.answered.value
        wait_until(lambda: self.answered.value >= first + count, "the crowd's answers", 300)

    def overtaking(self, request, times=12):
        """The answers that the crowd gets during one `request`: the lower quartile, which a hiccup does not move."""
        counts = []
        for _ in range(times):
            before = self.answered.value
            request()
            counts.append(self.answered.value - before)
        return sorted(counts)[times // 4]


async def _client(address, head, body, counts, stop, pause, answered):
    while not stop.is_set():
        try:
            reader, writer = await asyncio.open_connection(*address, limit=1 << 20)
            try:
                while not stop.is_set():
                    writer.write(head)
                    for start in range(0, len(body), 1 << 20):
                        writer.write(body[start : start + (1 << 20)])
                        await writer.drain()
                    lines = (await reader.readuntil(b"\r\n\r\n")).lower()
                    if b"content-length: " in lines:
                        await reader.readexactly(int(lines.split(b"content-length: ")[1].split()[0]))
                    else:
                        while size := int(await reader.readline(), 16):
                            await reader.readexactly(size + 2)
                        await reader.readline()
                    counts[lines[9:12].decode()] += 1
                    answered.value += 1
                    await asyncio.sleep(pause)
            finally:
                writer.close()
        except (OSError, EOFError, ValueError):
            counts["closed"] += 1
            await asyncio.sleep(0.2)


def _crowd(urls, token, method, path, body, clients, pause, stop, results, answered):
    async def main():
        counts, tasks = collections.Counter(), []
        head = f"{method} {path} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n"
        head = (head + (f"Authorization: Bearer {token}\r\n" if token else "") + "\r\n").encode()
        for nth in range(clients):
            address = urls[nth % len(urls)].removeprefix("http://").split(":")
            client = _client(address, head, memoryview(body), counts, stop, pause, answered)
            tasks.append(asyncio.create_task(client))
        while not stop.is_set():
            await asyncio.sleep(0.1)
        results.put(dict(counts))

    asyncio.run(main())


@contextlib.contextmanager
def crowd(urls, token, method, path, clients, body=b"", pause=0):
    """Each client sends the request again and again. Yields their `Statuses`."""
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    context = multiprocessing.get_context("fork")
    stop, results, counts = context.Event(), context.Queue(), Statuses(context)
    arguments = (urls, token, method, path, body, clients, pause, stop, results, counts.answered)
    process = context.Process(target=_crowd, args=arguments)
    process.start()
    try:
        yield counts
    finally:
        stop.set()
        with contextlib.suppress(Exception):
            counts.update(results.get(timeout=10))
        process.kill()
        process.join()


def small_work(analyst, node=0, seed=1):
    """Uploads a small table, evaluates it, and deletes both. It raises if any step is refused."""
    dataset = analyst.request("POST", "/v1/datasets", table(100, seed), node)["id"]
    fit = "/v1/fits/" + analyst.request("POST", "/v1/fits", {"dataset": dataset}, node)["id"]
    analyst.request("POST", f"{fit}/evaluations", {"parameters": PARAMETERS}, node)
    evaluation = analyst.request("GET", f"{fit}/evaluations/0?wait=120", None, node, timeout=150)
    assert evaluation["state"] == "saved", evaluation
    analyst.request("DELETE", fit, None, node)
    analyst.request("DELETE", f"/v1/datasets/{dataset}", None, node)


def fit_with_a_stored_page(analyst):
    """One whose first evaluations have gone to the ledger's file. They are read a whole page at a time."""
    fit, line = analyst.open_fit(table(30, 7)), [nth / 4096 for nth in range(4096)]
    for nth in range(12):
        answer = analyst.evaluate(fit, 120, predict={"x": line, "y": [nth / 12] * len(line)})
        assert answer["state"] == "saved", answer
    return fit


def with_labels(columns):
    """A table whose further columns have labels in two spellings. The doubts make its fits' records long."""
    header, *rows = table(40).decode().splitlines()
    lines = [row + f",{('urban', 'Urban')[nth % 2]}" * columns for nth, row in enumerate(rows)]
    return "\n".join([header + "".join(f",land_use_{nth}" for nth in range(columns)), *lines]).encode()


def upload_in_parts(analyst, datasets, parts, first=0, rows=3, senders=24):
    """Finished datasets, each of so many small parts, as from a folder of daily files. Returns their ids."""
    cluster, ids = analyst.cluster, []
    for nth in range(first, first + datasets):
        upload = analyst.request("POST", "/v1/uploads", {"parts": parts})["id"]

        def send(sender, nth=nth, upload=upload):
            connection = connect(cluster, sender % len(cluster.urls))
            for part in range(sender, parts, senders):
                path = f"/v1/uploads/{upload}/parts/{part + 1}"
                status, answer = exchange(connection, analyst.token, "POST", path, table(rows, nth * parts + part))
                if status != 200:
                    raise Refused(status, answer["error"])
            connection.close()

        with ThreadPoolExecutor(senders) as pool:
            list(pool.map(send, range(senders)))
        ids.append(analyst.request("POST", f"/v1/uploads/{upload}/finish?missing=none")["id"])
    return ids
