"""The shell panics, with status 101 and no JSON, on a folder in which a name is not UTF-8, such as a München from a
Windows archive.

A right program reads all the files.
"""

import json

from _maps_common import agrees
from _thirty_rows import FLAGS, ROWS, loglik, run, scene, text, write
from verdict import verdict

with scene():
    write("all.csv", text(ROWS))
    for folder in "utf-8", "latin-1":
        write(f"{folder}/augsburg.csv", text(ROWS[:15]))
        write(f"{folder}/münchen.csv".encode(folder), text(ROWS[15:]))
    right = loglik("all.csv")
    assert agrees(loglik("utf-8"), right)
    done = run("loglik", "latin-1", *FLAGS, "--json")

answer = json.loads(done.stdout or "{}")
is_right = agrees(answer.get("loglik", 0), right)
verdict(
    not is_right,
    f"status {done.returncode}, log-likelihood {answer.get('loglik')}, right {right}",
)
