# What a gang adds

**The question for 42 separate machines.** Since ff42fc08 the arithmetic is cheaper and a later point moves half as many bytes again. Over loopback bytes are nearly free, and local nodes share their cores,
so one machine cannot tell which now matters most on one-core machines: the tasks that a gang repeats, its traffic, or its waiting. What does a byte cost there, and where does the timeline stall?

**The second question.** The model of a gang has no tunnels, no scheduler and no noise. On real machines, what does each of these gain by itself: batched news, late pulls, loans, smaller spans, lanes? Where does a whole fit's time go?
