"""Only labels and long rows make a table take more than the least memory, however many rows it has (P68)."""

import gzip
import tempfile

from _hard_tables import columns, read_table
from _node_and_children import Watch
from _security import Analyst
from cluster import Cluster
from verdict import verdict

LEAST_MIB = 6
file = gzip.compress(b"x,c\n" + b"".join(b"0,%d.5\n" % row for row in range(500_000)))


def most_of_reader(use):
    with Watch(cluster) as watch:
        assert read_table(ann, file, timeout=600, read=columns("c", use=use))["rows"] == 500_000
    return watch.of_children / 1024


with tempfile.TemporaryDirectory() as folder, Cluster(1, folder) as cluster:
    ann = Analyst(cluster, "ann")
    assert most_of_reader("verbatim") > LEAST_MIB
    most = most_of_reader("term")

verdict(most > LEAST_MIB, f"500,000 numbers took {most:.1f} MiB")
