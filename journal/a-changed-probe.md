# A changed probe moved the time limits

Date: 2027-01-10 · Kind: decision · Crate: execution · Status: stands

**The problem.** An estimate is a block's time in probes, times the reference's probe. A tester (a model that wrote none of the code) put revm behind four
nodes, and restarted them in turn with a probe of nine times the work. A block of over 5 s then read as 1.0 s, and was accepted three times of three. To the
ledger that looks like slower hardware, which must silence no one.

## The options

None but the last was built. The tester's executor has no test block, and its two releases are one file with another setting.

| Option | Why not |
|---|---|
| A version that the executor declares | A chain that forgets is unsafe. It does not say by how much the limits must move either |
| Hash the program | Every release differs, and a probe can come from a setting |
| Refuse a probe that is far from the reference | New hardware looks the same |
| Pin the test block's time, and calibrate by that | A test block is optional, and a release can change it too |
| Count the probe's instructions | Virtual machines often have no counters. Single steps need `ptrace`, and say nothing of memory |
| Calibrate by a loop of Lattice's own | It gives up what the probe is for: machines differ by other factors on hashes or memory than on that loop |
| Let a node convert a changed probe by itself | The network would run on, and each new machine would lack the factor. The limits would drift as machines are replaced |
| A motion that changes the reference | No moment suits both releases of a rolling upgrade. Until it ends, some nodes are off by the whole factor |
| Run, but keep the lanes silent | Blocks that no one runs are rejected in the end, and an upgrade script sees a healthy node |
| **Weigh the probe against other work, refuse to start if it has changed, and let the program declare its weight** | |

`Executor::probe_weight` divides the probe's time. So the probe and its meaning change in one file, on one node at a time, with no motion and no new state in the
ledger. The weighing then checks the declared weight as well, since it sees only the divided time.

## What a probe is weighed against

The probe has changed only if its time has moved further than that of *all* the other work: the test block, a loop that waits for each step, and a loop that
fills the core. The last is there because a neighbour on the core slows an interpreter, and not the first loop.

I took 25 weighings of each built-in workload, 0.3 s apart, on a host with about 50 busy threads on 32 cores. The table has the unexplained change over all pairs.

| | With the test block | Without | The second loop's own time |
|---|---|---|---|
| `chain` | 0.97 to 1.03 | 0.95 to 1.05 | 231 to 277 µs |
| `memory` | 0.94 to 1.06 | 0.87 to 1.14 | 144 to 283 µs |

So a tolerance of 4/3, at which a block of 4 s would reach `overrun`, has room. The last column is the price: where the neighbours differ from the first weighing's,
a further factor of two can pass, until a start at which they do not.

My first version took each work's second-quickest time. A probe of half the work then weighed 0.64 after 5 s of rounds. I infer that the quickest of thousands
of readings are the clock's errors. It now takes the time that a fifth are under.

## Where the weighing is kept

A node's own first weighing is the sharpest, since the machine is the same. It leaves out newcomers, lost disks, and a genesis that another program made. So the
genesis file has one too, with a tolerance of 2. It is outside the network's id: it is advice to one's own node, like an address, and an operator who is sure
must be able to delete it. Clients that compute the id need no change.

A false refusal costs a node until its next start, which the shipped unit makes 2 s later. A false pass can cost a verdict.

## On real nodes

The tester's script now passes, with one method added to its executor, which names its folder for the confined worker. All four nodes refused the heavier probe. With
the weight declared, all four came up in turn, a block of 8.3 s was still refused, and one of 0.15 s was accepted. Each of these ran once.

`lattice probe` measured that weight as 7.1, and the nodes' errors said 5.2 to 5.8. They give only what the other work cannot explain. So the error, which first
advised its own factor as the weight, now says to measure it.

## What is left

- A node that comes from 0.6.0 has no weighing, and neither has its genesis. It trusts the first probe that it meets.
- So does a machine with another model of processor than the genesis was made on, if the test block is missing or new, and it has no record of its own.
  Its network's other nodes refuse that release, so it stays a minority.
- A release whose virtual machine is slower on probe and test block alike passes as a slower machine. Blocks then read as they did before.

## The first start after 0.6.0

We looked for anything to compare with. 0.6.0 kept no time of any other fixed work, and an old block's data may be gone. The ledger has the validator's last probe, and that is all.

| | Truth A | Truth B |
|---|---|---|
| What happened at the restart | The release has a probe of three times the work | The machine has become three times slower |
| The old probe, the new one, and all files | The same | The same |
| What is due | A refusal, or overlong blocks pass | The node runs, since new hardware must silence no one |

A machine that has not booted since its last write is likelier to be A. But a guest is moved, throttled or given a neighbour without a boot, and all of a network's nodes restart
at once in this upgrade, so a false refusal on shared hosts would halt it. We did not build that.
