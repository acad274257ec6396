# An independent review of ids, tokens, readiness, lost nodes and the page

> Nothing lost data or gave a wrong answer. A stopped node, and one that died amid an upgrade, still vanished from view; both are mended.

It covers 4b7c3ec8, 2de328d1, 20ed4c1e, f3389f0e, 0523b21f and 4e92115e. All trials used real nodes on one crowded machine, and each ran once.

## What broke

| Trial | Seen | Now |
|---|---|---|
| SIGTERM to one of three nodes, which never returns | no lost node, and the alert for a quorum at risk was quiet | it is listed; one that was told to `leave` is not |
| The last old node dies amid an upgrade | the same | it is listed, by its address, when the upgrade ends |
| `cholla forget ID` amid an upgrade | it retried for 60 s | `not_found` at once |
| The page's queue, with ids of 12 digits | the progress was cut off | it fits |
| A recovery by the new release, with a new voter of 2bd36ceb | the cluster waits until that voter is upgraded, and says only "no quorum" | the manual says so |
| The manual: "a token opens only its own cluster" | one that is confirmed after a restore opens both | corrected |

## What held

| Trial | Result |
|---|---|
| Open Python and R sessions, while the history went back twice: an emptied cluster of one, three old disks, a recovery, a restore. Also old disks of 2bd36ceb, a backup of 555d46dc, and a recovery amid an upgrade from each | every old model gave its own log-likelihood, and no old fit's `delete` found anything. Tokens were refused until they were confirmed |
| `cholla fit` and `cholla loglik`, while their node was emptied | "there is no such fit" |
| Old disks under clocks in 1970, a century ahead once, a day behind, and six millennia ahead | no id came twice |
| Five rollouts by empty machines during uploads, from both old releases, with the leader first or last, at old or new addresses, and with a dataset that was lost before | all ended, and all 1,811 acknowledged datasets came back whole. At new addresses, the last old machine stays listed as lost until it is forgotten |
| Two nodes swap addresses, while lost or not | the right one is listed, and then none |
| A restarted voter that the leader and one more voter reject by a firewall | it advised no recovery |
| `cholla token confirm` by an analyst, and amid an upgrade | `forbidden`, and `unavailable` |
| The page's notes on a fit's `meaning` | right, for the shell and the API. They now have a test, except the one on dates |

Every other message that names a recovery or moving a folder was read, and none rests on silence alone. Doubts are in [open-leads.md](../open-leads.md).

## The audit

`python -m audit --seed 10282 --minutes 6 --nodes 5` kept `right_number`, so the shared reference has mended that.
Without 20ed4c1e it broke `like_its_twin` and `same_bits`, since saved evaluations showed their `stamp`. With it, the audit kept all 20 promises, and found all 20 bugs that it planted in its record.

## Changed tests

| Test | Verdict |
|---|---|
| the ledger's `assert_awaits` | as strict: still one exact error on every node, and now one that needs proof. It was read, and not run |
| `seq + 1` in test_page | as strict |
| the references in `dense_effects`, `_drawn_network` and the checker | as strict, and checked against 40 digits |
| the checker's 401 | as strict elsewhere: it is excused only for the analyst with an issued token, during a recovery, and the checker now demands the suspension |
| the audit's `revoker`, test_leave and the unit test of `Numbering` | as strict; they take real ids |
| the siege's `GET /v1/backup/datasets/1` | it was not changed, and so had come to ask for nothing. It now names the same dataset as before |
| the cases of an emptied node, a revived token and a last copy | each shows its bug on 2bd36ceb, and accepts no mere warning. The first ended there in a `KeyError`, and now gives its verdict |
