# The core under faults, at 2f12a6f9

> An independent record of the core under faults, among them nodes and links that half work.

By an independent tester (a model), on three cores of a crowded machine.

## Method

- **Two records of the checker,** on five nodes of two threads. Each kept 24 of its 24 rules.
  - Seed 610911: nine minutes of its usual faults. 44,955 exchanges, 11,250 saved evaluations, of which 179 met a loss.
  - Seed 630417: eight minutes, with 80,000 stored sites. Kills, pauses, a wipe and cuts, and six added faults of 35 s: a port that drops, rejects, or drops only new connections; no outgoing calls; a quarter of the packets lost; full packets lost. They were logged as `slow`. 36,218 exchanges, 8,695 saved, of which 78 met a loss.
- **Single faults that lasted 60 to 195 s,** on a leader, a voter or another node, under evaluations, maps and uploads.
- **Closed ports at 82,000 sites,** in three ways. Each answer had the bits of a calm twin.
- **Known cases:** six of the nine about faults were right, one still showed its bug, and two were not run.

## Verdicts

| Promises | Verdict | Evidence |
|---|---|---|
| B1, P1, P3, P4, P8, P12, P23, P120, P121 | held | Against dense references, for the checker's models |
| B2, P14, P30, P36 | held | 36 twins in the records, and the three at 82,000 sites |
| B3, P31, P34, P37 | **broken** | `one_node_that_gets_no_full_packets_hangs_evaluations`: still running after 180 s, two runs of two. `a_node_cut_off_from_other_zones_fails_its_maps`: refused, two of two. They held under the other faults |
| B4, P33 | **broken** (known) | Still running after 40 replacements of nodes. They held in the records |
| B5, B6, P27, P44 to P48, P50, P58, P103 | held | Wiped and old disks, loss of power on all, three nodes destroyed in turn |
| B7, P56, P57 | held | 3,870 keys sent again |
| P17, P18 | held | 418 optimized fits reached the same maximum. Bits were not compared |
| P32, P35, P38, P41, P42 | held | Also SIGTERM with a stalled or closed log: status 0 within 2 s |
| P39, P49 | **broken** | `a_former_voter_on_a_slow_link_never_gets_its_vote_back`: no vote after 220 s at 3 Mbit/s, two runs of two. They held in the records, as did P40 |
| P60, P61, P67 | held | Only tokens, the privacy of fits and the quota of fits |
| B8 to B19, and all other P and N rows | not tried | Among them: the loss of a zone, backups, upgrades from an earlier release, flipped bits, memory, scale and the real clients |

## Are the cases of f2dceb21 as strict as their originals?

Seven of the eight have the same syntax tree, but for docstrings and imports. The ninth original, on steady replacement, was not taken over.

`one_cut_link_in_a_gang_of_two_is_taken_for_faulty_memory` is **weaker in time**, and stricter in allowing no retry of any kind.
Its limit went from the larger of 90 s and four times the control to 300 s, so a gang that crawls at 17 times the control's time now passes.
It still fails on 555d46dc (314 s, blaming memory). The original passes on the new program (10 s), so its limit can be put back.
