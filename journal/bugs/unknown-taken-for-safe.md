# An upgrade by new machines lost datasets

> Under a leader of format 17, a new node took "no answer" for "no file is being copied". It now works the answer out from what that leader can tell.

**Seen.** Three machines of 555d46dc were replaced in turn by empty ones, each once the last was ready. Five runs of ten lost 173 to 326 of 600 datasets.
With the new machines at new addresses, files are down to no copy even in the small case of `tests/bugs`.

**Cause.** That leader leaves `FilesBeingCopied` unanswered. To let an upgrade end, the node assumed 0.

| Option | Outcome |
|---|---|
| Stay unready under such a leader | The rollout never ends, since the leader is usually replaced last |
| Also move the lead to an upgraded voter | Not built. In a cluster of more than five, the first new machine may have no vote, and that leader gives it none |
| Ask for the files of every disk, and count | One listing for each member at each probe, and it does not show copies that are in doubt |
| **Ask for the status** | Its `replicated` says that every file, parts of uploads too, has two sure holders |

That leader counts a dead member's copies until it evicts it, so the node also calls every member. If some file has no copy at all, `replicated` stays false for good.
The node then goes by what the cluster can lose, which leaves such files out, and also the parts of unfinished uploads.

Ten rollouts of 600 datasets from the real 555d46dc, each at the same and at new addresses, then never had under two copies of a file.
Under such a leader a node is thus ready at two copies of each file, where a later leader waits for the third. Its refusal then speaks of one file, however many there are.

**Other unknowns.**

| Question without an answer | Was taken as | Now |
|---|---|---|
| Which files lack copies that this disk may have? | none, so a node left with status 0 and the last sound copy, which nobody had counted | worked out from the list of datasets |
| Is this folder marked as new? | no, on any error | yes |
| Has the cluster this part already? | no | the same; it only costs quota or further copies |
| Can a silent voter read this command? | yes | the same; at worst it lags until it is upgraded |
