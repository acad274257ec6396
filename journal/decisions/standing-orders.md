# Standing orders

> Fewer parcels and round trips between the nodes of a gang.

**Problem.** A later point of `cities`, 800,000 sites on 42 nodes, took 23,300 parcels in the model of `examples/gang.rs`. Each input of another node took a watch, an announcement, a pull and a copy.
With standing orders it takes 11,700, and has the same bits.
