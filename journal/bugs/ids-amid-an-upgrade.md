# An id comes twice if all disks go back amid an upgrade

> Open. While a voter of format 21 or earlier runs, no leader can skip the ids.

**Found** by the independent testing of storage. Two of three voters were upgraded from 2bd36ceb, all folders were copied, a table was uploaded, and the copies were put back. Another table then got the same id.

**Cause.** [Every leader skips the ids](history-goes-back.md) by a command that is new in format 22.

| Tried | Why it fails |
|---|---|
| Skip by a command that format 21 can read | It has none. Its `skip_ids` is called only offline, by a recovery and a restore. Burning ids one by one, by fits that are opened and deleted, skips too few |
| Log `SkipIds` all the same | The old voter never follows the log again, which is [a worse bug](silence-taken-for-consent.md) |
| Send the old voter a snapshot from after the skip | It refuses the marks in it. Without the marks its record would differ from the others' |
| Give out no id after a stop of the whole cluster, until the upgrade ends | A power cut amid an upgrade would then stop all uploads, against the promise that a client which retries sees no failure |

None of these helps when the old voter is elected, since its program then gives out the ids. Upgrades from format 22 on are not affected.

**Test.** `lost-data/amid_an_upgrade_older_disks_give_an_id_out_again`, which is expected to fail. It needs the program of 2bd36ceb.
