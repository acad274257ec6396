"""An upload of doubles that is repeated on an upgraded node is a `conflict`, or a second dataset (P54, P57, N43).

A node prints such rows as text, and the dataset is the hash of that. 3b9f3e80 spelled some numbers otherwise.
A right program gives each upload the identity that 555d46dc gave it, under its key and under a new one.
"""

import cholla
from cluster import Refused
from old_sessions import upgraded, upload_doubles
from verdict import verdict


def is_the_same(release):
    with upgraded(release) as (cluster, folder, answers):
        try:
            ids = [upload_doubles(cluster, key) for key in ("first", "second")]
        except Refused as refusal:
            ids = refusal.code
        model = cholla.Model(folder / "data.csv", cluster=cholla.Cluster(cluster.urls[0], cluster.token))
        return ids == [answers["doubles"]] * 2 and model.dataset == answers["fit"]["dataset"]


assert not is_the_same("3b9f3e80"), "these numbers do not tell two spellings apart"
changed = [release for release in ("555d46dc", "7ef64d60", "1503f7b6", "f8a83122") if not is_the_same(release)]
verdict(bool(changed), f"the releases whose uploads have another identity now: {changed}")
