"""Every answer that any program has given to a case, so that each new one can be held against the others."""

import functools
import hashlib
import json
import shutil
from pathlib import Path

from harness import gap

# Ends the source of an answer to `Case.turned`.
TURNED = " turned"


@functools.cache
def fingerprint(binary):
    return hashlib.sha256(Path(shutil.which(binary) or binary).read_bytes()).hexdigest()[:12]


class Answers:
    """A `source` names how an answer was made. The same source would only repeat itself, so it is no witness."""

    def __init__(self, cache, case):
        self.path = Path(cache, "answers", f"{case.name}-{hashlib.sha256(case.table.tobytes()).hexdigest()[:16]}.jsonl")
        self.path.parent.mkdir(parents=True, exist_ok=True)
        self.path.touch()

    def add(self, source, evaluation):
        record = {name: evaluation[name] for name in ("parameters", "loglik", "error_bound")}
        with self.path.open("a") as file:
            file.write(json.dumps(record | {"source": source}) + "\n")

    def at(self, parameters):
        """The latest answer of each source."""
        records = map(json.loads, self.path.read_text().splitlines())
        return {record["source"]: record for record in records if record["parameters"] == parameters}

    def gaps(self, source, evaluation):
        """The distance to each other source's answer, divided by the sum of the two bounds. Above 1, one of them is wrong."""
        others = self.at(evaluation["parameters"])
        return {name: gap(evaluation, other, name.endswith(TURNED) != source.endswith(TURNED)) for name, other in others.items() if name != source}
