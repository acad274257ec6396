"""An HTTP client that records every exchange and judges none."""

import hashlib
import http.client
import json
import random
import time
import urllib.parse
import uuid

from .record import now

FAILOVER_SECONDS = 4
ECHO_SHARE = 0.15
DELETIONS = ("delete_fit", "delete_dataset", "cancel_upload")


class GaveUp(Exception):
    """The run's patience ended before the cluster answered."""


class Client:
    def __init__(self, name, run):
        self.name, self.run = name, run
        self.rng = random.Random(f"{run.seed}/{name}")
        self.node = self.rng.randrange(len(run.urls))

    def exchange(self, node, op, path, body=None, timeout=FAILOVER_SECONDS, token=None, **about):
        """One request to one node. Returns its status (None without an answer) and body."""
        headers = {"Authorization": f"Bearer {token or self.run.token}"}
        if "key" in about:
            headers["Idempotency-Key"] = about["key"]
        if isinstance(body, dict):
            about["request"], body = body, json.dumps(body).encode()
            headers["Content-Type"] = "application/json"
        connection = http.client.HTTPConnection(
            urllib.parse.urlsplit(self.run.urls[node]).netloc, timeout=timeout
        )
        verb = "DELETE" if op in DELETIONS else "GET" if body is None else "POST"
        status, sent = None, now()
        try:
            connection.request(verb, path, body, headers)
            response = connection.getresponse()
            text = response.read()
            status = response.status
            answer = self._keep(text) if op == "download" and is_success(status) else _decode(text)
        except (OSError, http.client.HTTPException) as error:
            answer = {"broken": type(error).__name__}
        finally:
            connection.close()
        self.run.log.write(
            client=self.name, node=node, op=op, sent=sent, done=now(), status=status, answer=answer, **about
        )
        return status, answer

    def _keep(self, content):
        """A downloaded file is kept beside the record, which has only its digest."""
        digest = hashlib.sha256(content).hexdigest()
        (self.run.folder / "downloads" / digest).write_bytes(content)
        return {"digest": digest}

    def insist(self, op, path, body=None, timeout=FAILOVER_SECONDS, **about):
        """Fails over until some node agrees, or refuses for good (None)."""
        while not self.run.is_out_of_patience():
            status, answer = self.exchange(self.node, op, path, body, timeout, **about)
            if is_success(status):
                return answer
            # A recovery suspends an analyst's token until the operator confirms it. Any other 401 is a violation.
            if status not in (None, 401) and answer.get("error", {}).get("retryable") is False:
                return None
            self.hop()
            time.sleep(0.2)
            # A cluster that is merely slow must get its chance to answer.
            timeout += 1
        raise GaveUp

    def write(self, op, path, body, key=None, **about):
        """A POST under one idempotency key, sometimes sent again to another node after success."""
        key = key or new_key()
        answer = self.insist(op, path, body, key=key, **about)
        if answer is not None and self.rng.random() < ECHO_SHARE:
            self.hop()
            self.exchange(self.node, op, path, body, key=key, **about)
        return answer

    def hop(self):
        self.node = (self.node + self.rng.randrange(1, max(2, len(self.run.urls)))) % len(self.run.urls)

    def upload(self, name, csv):
        (self.run.folder / "datasets" / name).write_bytes(csv)
        dataset = needed(self.write("upload", "/v1/datasets", csv, file=name))["id"]
        self.run.datasets.append(dataset)
        return dataset

    def open_fit(self, dataset, key=None, **options):
        fit = needed(self.write("open", "/v1/fits", {"dataset": dataset, **options}, key=key))["id"]
        self.run.fits.append(fit)
        return fit

    def submit(self, fit, request, **about):
        answer = self.write("submit", f"/v1/fits/{fit}/evaluations", request, fit=fit, **about)
        return answer and answer["seq"]

    def cancel(self, fit, seq):
        self.write("cancel", f"/v1/fits/{fit}/evaluations/{seq}/cancel", b"", fit=fit, seq=seq)

    def read(self, fit, seq, wait=0):
        path = f"/v1/fits/{fit}/evaluations/{seq}?wait={wait}"
        return needed(self.insist("read", path, timeout=FAILOVER_SECONDS + wait, fit=fit, seq=seq))

    def outcome(self, fit, seq):
        while not is_final(evaluation := self.read(fit, seq, wait=2)):
            pass
        self.run.ended.append((fit, seq))
        return evaluation

    def list(self, fit):
        return self.insist("list", f"/v1/fits/{fit}/evaluations", fit=fit)

    def download(self, file):
        """From another node than the last, since few nodes have a copy."""
        self.hop()
        self.insist("download", f"/v1/datasets/{file}/content", file=file, expected=self.run.contents.get(file))

    def follow(self, fit):
        """Waits for the end of a fit that the cluster optimizes."""
        while True:
            answer = self.insist("follow", f"/v1/fits/{fit}?wait=2", timeout=FAILOVER_SECONDS + 2, fit=fit)
            if is_over(needed(answer)):
                return


class Denied(Exception):
    """A request that the client depends on was refused for good. The record shows it."""


def needed(answer):
    if answer is None:
        raise Denied
    return answer


def _decode(text):
    try:
        return json.loads(text)
    except ValueError:
        return {"garbled": text[:200].decode(errors="replace")}


def new_key():
    return uuid.uuid4().hex


def is_success(status):
    return status is not None and status < 300


def is_final(evaluation):
    return evaluation["state"] in ("saved", "failed")


def is_over(fit):
    return fit["state"] in ("done", "failed", "cancelled")
