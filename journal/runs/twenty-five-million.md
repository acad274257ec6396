# A fit and a map of 25 million sites

**The question.** No map of 25 million sites has ended: each ran out of memory on 124 machines. [What a node collects is now bounded](../decisions/bounded-maps.md), which one machine can show only up to about two million sites.
Do a whole fit and a map of a million cells now end there, within `--memory`?
