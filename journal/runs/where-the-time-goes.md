# Where the main job's time goes on 499 machines

**The question.** What does 49cfcac6 give at full size, and what do its machines do meanwhile? One machine has no tunnels, no stalls and no slow members, and 42 have no crowded leader.
