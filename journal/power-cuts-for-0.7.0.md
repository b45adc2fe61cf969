# Power cuts among 1,023 validators

Date: 2027-01-10 · Kind: measurement · Crate: store · Status: stands

**The question.** 0.7.0 syncs less than 0.6.0: one sheet stands for many vouches, and the journal's restart is off the loop. It also keeps blocks' bytes. Does a power cut that drops unsynced writes lose a verdict that a client saw, or an accepted block's data, at the target's load?
A killed process keeps its page cache, so one host cannot answer that, and it cannot carry 1,023 validators at 250 blocks a second either. 120 machines of eight cores are the fewest that have carried them with the median host under 60% busy. One more machine keeps its power, and runs `lab.eyewitness`.

The same machines first repeat `world-storm` and `world-outage`, to answer a second question: which hosts are the busiest, and are the slowest lanes of the outage on them, or on the scenario's slow machines?
