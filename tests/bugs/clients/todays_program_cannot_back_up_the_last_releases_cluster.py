"""`cholla backup` and `cholla status` say of a cluster of ff42fc08 that its answer "is not Cholla's" (P52).

A right program says that the cluster may have another release, and what to do.
It reads the status of 555d46dc and later.
"""

from cluster import cholla
from old_sessions import replaying, upgraded
from verdict import verdict


def complaint(release, command):
    with upgraded(release) as (_, folder, answers), replaying(lambda *_: (200, answers["status"])) as url:
        words = [command, folder / "backup"] if command == "backup" else [command]
        done = cholla(*words, env={"CHOLLA_SERVER": url, "CHOLLA_TOKEN": "any"})
        return done.stderr if done.returncode else ""


assert not any(complaint(release, "status") for release in ("555d46dc", "7ef64d60", "1503f7b6", "f8a83122"))
said = [complaint("ff42fc08", command) for command in ("backup", "status")]
verdict(not all("that release's program" in it and "not Cholla's" not in it for it in said), f"they say {said}")
