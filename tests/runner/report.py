"""Counts tests by the closing lines of their runners."""

import re
from collections import Counter

CLOSING = re.compile(r"^(?:test result: .*|\d+ \w+(?:, \d+ \w+)* in [\d.]+s.*)$", re.MULTILINE)
KINDS = {
    "passed": "passed",
    "xpassed": "passed",
    "failed": "failed",
    "error": "failed",
    "errors": "failed",
    "skipped": "skipped",
    "ignored": "skipped",
    "xfailed": "known",
}


def count(output: str, status: int) -> Counter[str]:
    """A job that ends badly has at least one failure, even if it ran no test."""
    counts: Counter[str] = Counter()
    for number, word in re.findall(r"(\d+) (\w+)", " ".join(CLOSING.findall(output))):
        if word in KINDS:
            counts[KINDS[word]] += int(number)
    counts["failed"] = max(counts["failed"], int(status != 0))
    return +counts
