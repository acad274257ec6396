"""The command line gives up on an upload whose copies take over 16 minutes, though its node is ready. Here the clock and the node are stand-ins:
60 MB take 25 minutes. A right client waits for that, and still gives up on a request that is never answered."""

import json
import os
import select
import subprocess
import tempfile
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

from _storage_nodes import Nodes
from cluster import as_flags, cholla
from samples import POINT
from verdict import needs, verdict

# The clock is ahead by as many seconds as a file has bytes, and no wait is so long that it misses a jump.
SHIM = """#define _GNU_SOURCE
#include <sys/epoll.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
  struct stat file;
  int failed = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_MONOTONIC && !stat("%s", &file)) time->tv_sec += file.st_size;
  return failed;
}
int epoll_wait(int poll, struct epoll_event *events, int most, int millis) {
  return epoll_pwait(poll, events, most, millis < 0 || millis > 10 ? 10 : millis, 0);
}"""
ANSWER = "the copies were waited for"


class SlowNode(BaseHTTPRequestHandler):
    def reply(self, status, body):
        self.send_response(status)
        self.send_header("Content-Length", len(text := json.dumps(body).encode()))
        self.end_headers()
        self.wfile.write(text)

    def do_GET(self):
        self.reply(200, answers[self.path])

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        # A client begins its wait when the last part has gone, and hangs up at once if the jump ends that.
        while self.is_waiting(0.2):
            os.truncate(ahead, ahead.stat().st_size + 25 * 60)
            if is_ever_done:
                break
        if self.is_waiting(2):
            self.reply(400, {"error": {"code": "invalid_input", "message": ANSWER, "retryable": False}})

    def is_waiting(self, seconds):
        return not select.select([self.connection], [], [], seconds)[0]


needs("gcc")
with Nodes(1, seeds=1) as nodes:
    nodes.found()
    answers = {path: nodes.request("GET", path) for path in ("/v1/ready", "/v1/status?usage=false")}
    answers["/v1/status?usage=false"]["nodes"] = []

with tempfile.TemporaryDirectory() as folder, ThreadingHTTPServer(("127.0.0.1", 0), SlowNode) as server:
    threading.Thread(target=server.serve_forever, daemon=True).start()
    ahead, shim, data, found = Path(folder, "ahead"), f"{folder}/shim.so", Path(folder, "data.csv"), []
    ahead.touch()
    subprocess.run(["gcc", "-shared", "-fPIC", "-xc", "-", "-o", shim], input=(SHIM % ahead).encode(), check=True)
    data.write_text("x,y,value,note\n" + "".join(f"{row % 300},{row // 300},{row % 7},{'a' * 990}\n" for row in range(60_000)))
    variables = {"LD_PRELOAD": shim, "CHOLLA_SERVER": f"127.0.0.1:{server.server_port}", "CHOLLA_TOKEN": "any"}
    for is_ever_done in True, False:
        said = cholla("loglik", data, *as_flags(POINT), env=variables, timeout=120).stderr
        assert ANSWER in said or "no answer from" in said, said
        found.append(ANSWER in said)
verdict(found != [True, False], f"answered after 25 minutes, and never: {found}")
