"""The process that reads a table ends when its client hangs up, its token is revoked, its time is up or its node dies.

If it crashes, no client tries the file on another node. If it is stopped from outside, clients do. It has none of the
node's environment or files, and still starts after an upgrade has replaced the program's file (P62, P66 and P70).
"""

import os
import shutil
import signal
import tempfile
from pathlib import Path

from _hard_tables import columns, read_table, several, slow_to_unpack, table_body
from _node_and_children import is_alive, readers
from _security import Analyst, answer_on, begin_request
from cluster import BINARY, Cluster, wait_until
from verdict import verdict

files = [slow_to_unpack()] * 40
endless = table_body(b"".join(files), **several(*files))


def has_worked(pid):
    """A reader that runs out of memory does so at once, and another takes its place."""
    try:
        return int(Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11]) > os.sysconf("SC_CLK_TCK")
    except OSError:
        return False


def begin(analyst):
    connection, node = begin_request(analyst, "POST", "/v1/tables", endless), analyst.cluster.nodes[0]["pid"]
    wait_until(lambda: any(map(has_worked, readers(node))), "a reader at work", 300)
    return connection, readers(node)[0]


def code_on(connection):
    return answer_on(connection)[1]["error"]["code"]


def await_end(reader):
    wait_until(lambda: not is_alive(reader), "the reader's end")


with tempfile.TemporaryDirectory() as folder, Cluster(1, Path(folder, "up"), flags=["--memory", "512MiB"]) as cluster:
    program = Path(shutil.copy(BINARY, folder))
    cluster.nodes[0]["command"][0] = str(program)
    cluster.kill(0)
    wait_until(lambda: not Path(f"/proc/{cluster.nodes[0]['pid']}").exists(), "the node's end")
    cluster.restart(0)
    program.unlink()
    program.write_text("another release")
    ann, eve, codes = Analyst(cluster, "ann"), Analyst(cluster, "eve"), []
    assert read_table(ann, b"x,y,value\n1,2,3\n", read=columns("value"))["rows"] == 1

    connection, reader = begin(ann)
    assert b"PATH" not in Path(f"/proc/{reader}/environ").read_bytes()
    assert not any(folder in os.readlink(it) for it in Path(f"/proc/{reader}/fd").iterdir())
    connection.close()
    await_end(reader)

    for number in (signal.SIGABRT, signal.SIGINT):
        connection, reader = begin(ann)
        os.kill(reader, number)
        codes.append(code_on(connection))

    connection, reader = begin(eve)
    cluster.request("DELETE", f"/v1/tokens/{eve.token_id}")
    codes.append(code_on(connection))
    await_end(reader)

    connection, reader = begin(ann)
    cluster.request("POST", "/v1/quotas", {"seconds": 1})
    codes.append(code_on(begin_request(ann, "POST", "/v1/tables", endless)))

    # A reader that is stopped cannot see for itself that its node has gone.
    os.kill(reader, signal.SIGSTOP)
    cluster.kill(0)
    await_end(reader)

right = ["invalid_input", "unavailable", "unauthorized", "over_quota"]
verdict(codes != right, f"a crash, a shutdown, a revocation and a quota gave {codes}; right is {right}")
