# A new network rejected its first good blocks

Date: 2027-01-06 · Kind: bug · Crate: ledger · Status: stands

Real-process tests failed in two runs of CI out of three. The first good blocks waited 20 s, and were rejected as `unavailable`. I guessed that a crowded host had made every lane too noisy, and wrote that down. It was wrong:
the built-in workload hardly feels its neighbours, and all lanes of a network failed together.

Twelve networks of nine validators side by side showed it in 22 of 36 runs, with waits of 29 s or more. A trace of the lanes' figures had an ordinary scatter (0.09 to 0.15), but a doubt of 0.7 to 2.1, larger the faster the machine. So some constant cost had been added to the first test block.

1. **The test machine's clock did IO inside timed work.** Until a scenario starts, it looked for its start file at each chunk. With `RUST_BACKTRACE=1` the error also captured a backtrace, which made a test block of 150 µs
   three to seven times too long. The next test was then a surprise. The clock now reads only memory, and a thread looks for the file. Earlier real runs with that variable set began with every lane in doubt.
2. **A lane took its own surprise for everyone's.** Before any length is agreed it assumed that its company was as unsure as itself, so even an exact agreement could not make it sign. A real executor whose first run is cold would do the same.

With both mended, 24 such runs had longest waits of 2.3 to 5.8 s. [The lane's entry](lane-company.md) has what an unsure lane does now.

Two more tests were failing now and then, each for a race in the product:

- A node showed the last height of an era, where a motion leaves the pending list, one disk sync before it showed the handover. `lattice pending --wait` could return in between, and the new producer key was then refused.
  It could also confirm a petition from a height that it was not yet showing. I found these by reading, after one failure. Both now follow what is shown.
- `lattice status --wait` returned once a wiped node voted, while it still fetched old verdicts (3 of 9 runs of the whole suite). An operator would have gone on to wipe the next node. It now waits for those too.
