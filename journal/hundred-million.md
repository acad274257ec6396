# Ten million sites, and a hundred million

**The questions that need separate machines.** Do 64 machines of one core and 4 GiB answer ten million sites within 60 s of the upload? One machine of 32 cores cannot say, since it has neither their cores nor their network.
And if they do, how few hold a hundred million, how long does a later point take there, and does an evaluation outlive a zone?
Does a node's load stay the same from a million sites on 24 nodes to four million on 96? Our own machine has too little memory to spare for 96.
