# One command on many machines

Date: 2027-01-05 · Kind: bug · Crate: testnet · Status: stands

`lattice run --hosts` has to work from 2 to 1,000 machines, any of which may be killed, cut off or
restarted at any moment, without a remote shell and without trusting wall clocks.

| Option | Why not, or why |
|---|---|
| The first host tells the others when to crash, pause and restart validators | A partition from outside would then also delay the scenario's own faults, and it is a channel that runs commands. |
| A start time on the command line | It needs agreeing wall clocks, which `clock-skew` tests are meant to break, and a guess at how long start-up takes. |
| Take the start from the log's own time | Log time stops in an outage, so a partition would never end. |
| **The first host serves one read-only notice; each host works out its faults from the seed** | Chosen. A host needs the first only once, to learn the scenario's time. |

Only the last was built. The notice holds a random run id, a digest of the scenario and the host
list, the CPU share, the scenario's time and the result. A host adds half the round trip and keeps
the start on its own monotonic clock. With 13 supervisors on one busy machine, their starts lay within
33 ms. The audit allows 0.5 s, which is half the request's timeout.

The start goes into a file, not down a pipe, so that a validator restarted by anyone reads the same
one. A restarted supervisor trusts that file if the kernel's boot id and the digest are unchanged. It
can then rejoin while the first host is unreachable, which is when it matters most.

The price: a supervisor cannot tell "I was killed" from "my user stopped me and wants a new run".
Ctrl-C means the second and every other death means the first.

Validators die with their supervisor through `PR_SET_PDEATHSIG`. Watching a pipe for its end would be
portable, but a validator that the scenario has stopped with SIGSTOP reads nothing, and would stay
for ever. That is why `lattice run` needs Linux.

## A mistake

A run first deleted `data/validator-N` under `--out`, even after refusing that folder for holding a
`genesis.json` that no run wrote. With `--out .` in an operator's folder, that could have been a real
validator's data. The folder is now checked before anything else, and a run's data is named
`test-validator-N`.
