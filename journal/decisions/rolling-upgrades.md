# Rolling upgrades

> Two releases in one cluster.

**Problem.** The handshake covered a hash of all the sources, so an upgrade stopped the cluster. Three things differ between releases: what a gang computes, what the ledger's log may hold, and what a request may ask.
The next release is unknown, so each rule should hold whatever it changes.

## The log

A voter that passes over a new field applies another command than the leader did, and writes that to its disk.

| Option | Why, or why not |
|---|---|
| a table of the format that each command needs | It is empty today, so nothing tests it, and a forgotten entry corrupts a voter. Not built |
| the oldest voter always leads | It changes elections, and the last old voter is a single point of failure. Not built |
| **refuse what is not wholly understood, and ask first** | A forgotten rule costs availability, and never the record |

Messages went from postcard to the disk's MessagePack with names, and `serde_ignored` reports any field that was passed over. While the voters' builds differ, the leader shows each command to one voter of the other build.
That is one more round trip for each write, and none otherwise. A voter that does not answer holds nothing up: if it then cannot read an entry, it stays behind until it is upgraded.
Snapshots are read strictly only from a later format, since one from an earlier release can have fields that were dropped since. Hashes and the file's keys stay postcard, as they are stored.

## Gangs

| Option | Why, or why not |
|---|---|
| gangs of either build | It uses every node, but each retry and each point could land on the other build, and start afresh. Not built |
| the newest build | Builds have no order, and the first upgraded node would have all the work. Not built |
| **the build with the most threads** | It changes once. The others count as quiet, so nothing is refused for their memory |

## Requests

The node that takes a request prices it, and the gang may be of the other build. That was already met at a restart, by starting afresh from the request's JSON. Two holes showed:

- A prediction's listed sites were only in the attempt, so it failed, and through the same node it would have failed again. They now lie beside the attempt.
- The saved request passed over unknown options. An earlier gang would have answered another question than was asked. It now refuses as `unavailable`.

Such an evaluation loses what its fit had learnt, so it costs as much as a first point.

## Tried

The tests' second build is a copy of the program with another hash, so it has no new command. We therefore built a scratch release of format 17, whose leader proposes a new command at every tick.
Eight nodes were upgraded to it in 11 s under three analysts' load (`bench/losses.py --nodes 8 --sites 8000 --analysts 3 --seconds 10 --upgrade-to NEW upgrade`, seed 12401382). They kept 66% of their calm rate, and every answer its bits.
The command was held back five times, and logged once no voter had the earlier release. The checker kept 24 of 24 on seven nodes through an upgrade and back (seed 5630).

## To format 21

`scripts/test-upgrade` took seven nodes of 555d46dc, and of f8a83122, to bd23673d under load (seed 5521). Both runs kept all 24 rules.
