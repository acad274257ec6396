"""The R package, through `ask.R`."""

import json
import os
import subprocess
from pathlib import Path

import numpy as np

from . import Refusal


class R:
    def __init__(self, cluster, folder, library):
        self.folder = folder
        self.environment = os.environ | {"CHOLLA_SERVER": ",".join(cluster.urls), "CHOLLA_TOKEN": cluster.token}
        self.environment |= {"R_LIBS": str(library), "LC_ALL": "C.UTF-8"}

    def ask(self, call):
        call.data.to_csv(self.folder / "data.csv", index=False)
        if call.new is not None:
            call.new.to_csv(self.folder / "new.csv", index=False)
        (self.folder / "options.json").write_text(json.dumps(call.options))
        command = ["Rscript", Path(__file__).resolve().with_name("ask.R")]
        done = subprocess.run(command, cwd=self.folder, env=self.environment, capture_output=True, text=True, timeout=600)
        if done.returncode:
            raise Refusal(done.stderr)
        answer = json.loads(done.stdout)
        if draws := call.options.get("draws"):
            answer["draws"] = np.fromfile(self.folder / "draws.bin").reshape(draws, -1).T
        return answer
