"""In a folder with `2024/` and a link `latest -> 2024`, each row of 2024 counts twice, in the shell and in Python.
Nothing warns.

A right program reads each file once.
"""

import os

import cholla
from _maps_common import Findings, agrees, unless_refused
from _thirty_rows import POINT, ROWS, loglik, scene, text, write
from verdict import verdict


def by_python():
    return unless_refused(lambda: cholla.Model("data", "value ~ 0").loglik(POINT))


findings = Findings(is_sound=True)
with scene():
    write("all.csv", text(ROWS))
    write("data/2023.csv", text(ROWS[:15]))
    write("data/2024/01.csv", text(ROWS[15:]))
    right = loglik("all.csv")
    assert agrees(loglik("data"), right) and agrees(by_python(), right)
    os.symlink("2024", "data/latest")
    findings.loglik("the shell", loglik("data"), right)
    findings.loglik("Python", by_python(), right)

verdict(findings.is_bug, findings.seen)
