# Review of the courier, the record's handovers and the leavers

Date: 2027-01-08 · Kind: review · Crate: node · Status: stands

**Reviewed** by reading, by a model that wrote none of the change: `37eef3be` to `3511d297`, in `node/src/courier*`, `leavers.rs`, `node/leaving.rs`, `seat.rs` and `store/src/handovers*`. Nothing was run for it.

## Changed tests

| Test | Judgement |
|---|---|
| Five tests of pushes, deleted | The mechanism is gone. Their two promises, a mover from any era and through a flood, are now tested more strictly: 400 eras, not 60 |
| `…only_the_holder_of_a_seat_is_answered` | Looser by design: handovers are public. The bound on bytes to an unproven source takes its place |
| `a_forged_handover_is_not_taken…` | As strict. The return of the same seat after a minute is in `a_forgery_behind_true_handovers…` |
| `without_the_token…` | Stricter: four kinds of node, and every kind of letter but a leaver's |
| Tests of locks | As strict for this era. Locks of later eras no longer exist |
| `whole/eras.rs`: damage to both copies; a wait of 10 s in a set-up | As strict. One also checks that a single copy suffices |
| Two plans of a witness that has lost its handovers and its record | **Looser by design, and a step back from 0.4.0**, which kept those verdicts if no signer's key had changed. One is now a known issue |

## The logic

We looked for a way to lose a verdict or to give a wrong answer, and found none in these:

- A leaver is told that it may go only on signatures of a quorum's present keys, over its own root and a nonce of this run. A holder signs only for verdicts that it has flushed.
- A handover is synced in both files before the node enters its era. One of a history that was given up fails its checksum, and an index that lists it is emptied before another takes its place.
- No exchange of letters goes on for ever, whichever source is forged for the first.
- A stranger that feeds true handovers slowly holds a node up by at most a second each, and any other peer can finish the one in hand.
- During a hold, locks and handovers are judged by the batch at joining, so held notarizations do not outrank a witness.

## Findings

1. **The flood limit is far lower on IPv6 than `network.md` says.** "It takes 1,920 real hosts", but a party is a /64, and one customer often has a /48 with 65,536 of them. One machine can then keep the strangers' 128 checks a second used up, and a witness at an address that the restored nodes have forgotten is a stranger. That needs a flood during the very hold after a rollback. A second limit for each /48 would close it.
2. **`…through_any_flood` does not test any flood.** It has 20 hosts, and so 80 of the 128 checks.
3. **A record that is mounted as a lone file is a likelier way into the known issue** than damage to both copies: it then takes only a lost data folder. The node warns at each start, but the README's row should name it.
4. `is_worth_a_check` scans up to 7,680 entries twice, and `take_lock` calls it before the sender is proven. That is some tens of microseconds a datagram, and only while such a flood lasts.
5. `without_the_token…` does not replay a leaver's `Notice` or `Invitation`. By reading, each gets one answer of its own size.
