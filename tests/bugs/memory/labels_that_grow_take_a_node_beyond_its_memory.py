"""Labels that grow while they are read are answered, or refused as too large, within the node's memory (P68).

A control character takes six bytes in the answer's JSON. And the ligature U+FDFA has eleven times its length once it is
decomposed, as `"spelling": "ignore"` does.
"""

import gzip
import tempfile

from _hard_tables import columns, is_refusal, read_table
from _node_and_children import Watch
from _security import Analyst
from cluster import Cluster
from verdict import verdict

MEMORY_MIB = 512


def labels(analyst, letter):
    text = "x,y,label\n" + "".join(f"1,2,a{letter * 4000}{nth}\n" for nth in range(14_000))
    return read_table(analyst, gzip.compress(text.encode(), 1), read=columns("label", use="factor"))


def level(analyst, letter):
    match = {"labels": {"spellings": ["a"]}, "levels": {"spellings": [letter * 7_000_000]}}
    return read_table(analyst, b"x,y,value\n1,2,3\n", options={"spelling": "ignore"}, match=match)


def peak(ask, letter):
    with tempfile.TemporaryDirectory() as folder, Cluster(1, folder, flags=["--memory", f"{MEMORY_MIB}MiB"]) as cluster:
        with Watch(cluster) as watch:
            answer = ask(Analyst(cluster, "eve"), letter)
            assert isinstance(answer, dict) or letter != "a" and is_refusal(answer, "too_large", "MiB for work"), answer
            return watch.peak()


usual = [peak(labels, "a"), peak(level, "a")]
assert max(usual) <= MEMORY_MIB
peaks = [peak(labels, "\x01"), peak(level, "\ufdfa")]
verdict(max(peaks) > MEMORY_MIB, f"the node's peaks were {peaks} MiB of {MEMORY_MIB}, and {usual} with plain letters")
