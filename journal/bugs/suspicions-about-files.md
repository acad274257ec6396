# Suspicions about files and full disks

Raised by review of the code. The cases are in `tests/bugs`.

| Suspicion | Verdict |
|---|---|
| A map's file counts as new work on full disks | Shown and mended. An accepted map failed with 10 MiB free. Its announcement now shares the ration of outcomes: `an_accepted_map_fails_although_the_disks_have_room_for_it` |
| A download keeps its first sources | Shown and mended. It asks for the holders again before it gives up: `a_download_ends_short_when_its_holders_have_left` |
| A snapshot is installed without waiting for room | Left, by reading. The write is one transaction, so a failure loses nothing, and the voter opens its file again. The estimate of room is cautious, so waiting would keep out a voter whose snapshot fits, and which deletions may need |
| A disk whose reads hang stalls the scrub | Mended before: a probe has every copy reported once the disk hangs |
| An upload's hour starts again with each leader | Left. It only keeps parts longer, they count against their owner's quota, and the owner can delete them. Counting an outage would erase parts whose sender could not go on |
| The record's maps of files mirror each other by hand, and quotas saturate | Left. No slip is known |
| Folders are not synced after renames; `--regions-out` overwrites `--out` | [Mended before](commands-destroy-other-files.md) |
