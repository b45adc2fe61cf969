# Checks that could not see a breach

Date: 2027-01-07 · Kind: review · Crate: ci · Status: stands

**Found by** a reviewer (a model that wrote none of the code), on `35b2179`.

| Check | What it hid | Now | What then failed |
|---|---|---|---|
| The audit gave a backlog as long as its outage | "P5 held" after 83 s | A flat 60 s | `long-outage` and `long-split` |
| The fault simulation gave a backlog time in proportion | A slower product got more time | A flat 60 s; 180 s outside the envelope, where there was no limit; a deadline before the healing in calm and rolling runs | Seeds 214 and 614, of 800. Both pass since the door and the lane changed |
| An outage that spanned a block's life made everyone count as faulty | Any rejection in it | No one counts | Nothing |
| The reference's shift was read from the run's own estimates | A calibration bug excused itself | Only co-scaling from the start moves it, in both audits | Nothing |
| The Python audit went by the genesis's rules, knew no rubber stamp, and took near backers on any network; the Rust audit never looked at backers | They disagreed | The same, with doctored records for each | Nothing |
| A liar's hour was the clock's; any report of a co-scaler or rubber-stamper was a lie | Two rejections a second apart; such a validator's slash | From the rejection; only the planned report | Nothing |
| One false objector a block | Second objectors | The limit holds only for the last blocks, which meet exactly a quorum | Nothing in the seeds run |
| Claimed lanes: 1.25 times became 1.5, on a median of nine seeds | A real delay | Both tests are kept | The old one: 1.33 times |
| Two attacks on an opener, three backers, and the default `prompt` had lost their tests | | They are back | Nothing |
| Six failing seeds were in no test | | Written plans, which gave the same traces as the seeds | All six |

A late run used to stop at the 60th second, so no safety check saw its rest. It now goes on, and fails at its end. That is what lets CI expect a seed to be late and nothing else.

**What we learnt.** Any change of timing moves every trace. Three of the six plans pass now, though nothing was aimed at them, and two other tests moved just past their limits, by 55 ms and 0.2 s.
We changed no limit, and marked those as expected to fail. A plan that passes by luck is no fix: `with_long_delays` passes, and a quarter of other seeds at 31 validators miss the minute.

**Not restored.** The lane's readings are still compared to 100 ms, where it once was 1 ms. Runs with chaotic faults have no deadline before the healing. Willing backers are still capped below the margin.

**Chance in CI.** The number of seeds no longer follows the cores, `checker-load` has a loopback address of its own, and no test needs real processes to be slow.
Our first replacement for a `sleep 3` waited for any pending entry, and failed two times in three under load, since a hello is one too. It now waits for the client's connection first.
