"""Puts a case to the shell, Python and R. An answer has the `loglik` and the `means`, or a `refusal`, or a `crash`."""

import json
import os
import subprocess
import traceback
from pathlib import Path

from cluster import BINARY, as_flags
from cluster import cholla as run_program


def _options(case):
    """As both clients name them."""
    options = {role: column.name for role, column in case.marks.items()} | ({"covariance": "spacetime"} if "time" in case.marks else {})
    if case.data.holder in ("csv", "parquet", "frame") and case.system and (not case.is_geographic or case.axes == ["E", "N"]):
        options["crs"] = case.system
    return options | ({"reading": case.reading} if case.reading else {})


class Doors:
    """One connection and one R process, for many cases."""

    def __init__(self, cluster, library):
        import cholla

        self.cholla, self.connection = cholla, cholla.Cluster(cluster.urls, cluster.token)
        self.environment = {"CHOLLA_SERVER": cluster.urls[0], "CHOLLA_TOKEN": cluster.token, "CHOLLA_BIN": BINARY}
        environment = os.environ | self.environment | {"R_LIBS": str(library), "LC_ALL": "C.UTF-8"}
        self.start_r = lambda: subprocess.Popen(
            ["Rscript", Path(__file__).with_name("ask.R")], stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=environment, text=True
        )
        self.process = self.start_r()

    def close(self):
        self.process.kill()
        self.process.wait()

    def shell(self, case):
        flags = [case.data.ways["shell"], "--value=zinc", "--drop-missing", "--json", *as_flags(dict(list(case.point.items())[:4]))]
        flags += [*case.flags, "--intercept" if case.intercept else "--no-intercept"]
        flags += [f"--{role}={column.name}" for role, column in case.marks.items()]
        flags += ["--covariance=spacetime", f"--with=time_range={case.point['time_range']}"] if "time" in case.marks else []
        flags += ["--lon-lat" if case.is_geographic else "--coordinates", ",".join(case.axes)] if case.names_axes else []
        flags += [f"--{name}={choice}" for name, choice in case.reading.items()]
        answer, commands = {}, {"loglik": ["loglik"], "means": ["predict", "--at", case.new.ways["shell"]]}
        for name, command in (commands | case.commands).items():
            done = run_program(*command, *flags, env=self.environment)
            printed = json.loads(done.stdout or '{"error": {}}')
            if "error" in printed:
                is_clear = printed["error"].get("code") == "invalid_input"
                return answer | ({"refusal": printed["error"]["message"]} if is_clear else {"crash": done.stdout + done.stderr})
            answer[name] = printed["prediction"]["mean"] if name in ("means", "period") else printed.get("loglik", printed)
        return answer

    def python(self, case):
        options, answer = _options(case) | ({"coordinates": case.axes} if case.names_axes else {}), {}
        is_listed = case.flags is not None and "--factors" not in case.flags and case.dice.chance(0.5)
        options |= {"value": "zinc", "covariates": case.flags[1::2], "intercept": case.intercept} if is_listed else {"value": case.formula("python")}
        try:
            model = self.cholla.Model(case.data.ways["python"], **options, drop_missing=True, cluster=self.connection)
            answer["loglik"] = model.loglik(case.point)
            if case.dice.chance(0.2):
                model.fit(fixed=case.point).save(case.folder / "fit.zip")
                model = self.cholla.load(case.folder / "fit.zip", cluster=self.connection).model
            found = model.predict(case.point, case.new.ways["python"])
            return answer | {"means": found.mean, "sites": found.sites.to_numpy(float).T}
        except self.cholla.InvalidInput as error:
            return answer | {"refusal": str(error)}
        except Exception:
            return {"crash": traceback.format_exc(-3)}

    def r(self, case):
        asked = {"formula": case.formula("r"), "options": _options(case), "point": case.point, "axes": case.axes if case.names_axes else None}
        print(json.dumps(asked | {"data": case.data.ways["r"], "new": case.new.ways["r"]}), file=self.process.stdin, flush=True)
        # The geographic libraries print on the same stream.
        for line in self.process.stdout:
            if line.startswith("answer "):
                return json.loads(line.removeprefix("answer "))
        self.process = self.start_r()
        return {"crash": "R ended"}
