"""Many clients of one analyst, in a process of their own, and a second analyst who times their small work meanwhile."""

import asyncio
import collections
import contextlib
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor

from _access_http import call, connect, exchange
from _security import PARAMETERS, table
from cluster import Refused


async def _client(address, head, body, counts, stop, pause):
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
                    await asyncio.sleep(pause)
            finally:
                writer.close()
        except (OSError, EOFError, ValueError):
            counts["closed"] += 1
            await asyncio.sleep(0.2)


def _crowd(urls, token, method, path, body, clients, pause, stop, results):
    async def main():
        counts, tasks = collections.Counter(), []
        head = f"{method} {path} HTTP/1.1\r\nHost: node\r\nContent-Length: {len(body)}\r\n"
        head = (head + (f"Authorization: Bearer {token}\r\n" if token else "") + "\r\n").encode()
        for nth in range(clients):
            address = urls[nth % len(urls)].removeprefix("http://").split(":")
            tasks.append(asyncio.create_task(_client(address, head, memoryview(body), counts, stop, pause)))
        while not stop.is_set():
            await asyncio.sleep(0.1)
        results.put(dict(counts))

    asyncio.run(main())


@contextlib.contextmanager
def crowd(urls, token, method, path, clients, body=b"", pause=0):
    """Each client sends the request again and again. Yields a dict that gets the counts of statuses."""
    context, counts = multiprocessing.get_context("fork"), {}
    stop, results = context.Event(), context.Queue()
    process = context.Process(target=_crowd, args=(urls, token, method, path, body, clients, pause, stop, results))
    process.start()
    try:
        yield counts
    finally:
        stop.set()
        with contextlib.suppress(Exception):
            counts.update(results.get(timeout=10))
        process.kill()
        process.join()


def small_work(analyst, fit, seconds, node=0):
    """Evaluates one tiny point after another. Returns the time that each took, and the refusals."""
    times, refusals, end = [], [], time.monotonic() + seconds
    while time.monotonic() < end:
        began, path = time.monotonic(), f"/v1/fits/{fit}/evaluations"
        point = {"parameters": PARAMETERS | {"range": 0.1 + 0.001 * (len(times) % 100)}}
        try:
            status, answer = call(analyst.cluster, analyst.token, "POST", path, point, node=node, timeout=30)
            if status == 200:
                path += f"/{answer['seq']}?wait=25"
                status, answer = call(analyst.cluster, analyst.token, "GET", path, node=node, timeout=30)
            if answer.get("state") != "saved":
                refusals.append(answer.get("error", {}).get("message") or answer["state"])
        except OSError as error:
            refusals.append(repr(error))
        times.append(time.monotonic() - began)
    return times, refusals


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
