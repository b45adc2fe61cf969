# What a network serves at 250 verdicts a second

Date: 2027-01-10 · Kind: measurement · Crate: api · Status: stands

Submissions, reads, followers, catching up and the archive must all keep up with the target's peak. `python -m lab.serving` times them on ten validators at 250 tiny blocks a second.
It ran twice as a release build on nine cores of a virtual AMD EPYC, beside another network. `python -m lab.aged reads 2 --disputes 0` times the same reads on 1.15 million verdicts, with no traffic.
That ran once, as a dev build on an overloaded host, so only its outliers mean anything.

| Median of 20 reads, ms | 7,500 verdicts, under load | 1.15 million |
|---|---|---|
| `/v1/status` | 0.8, 1.0 | 2.4 |
| `/metrics` | 2.1, 2.1 | 5.7 |
| One verdict with its proof | 0.7, 0.6 | 5.0 |
| A page of 1,000 verdicts | 7.6, 7.8 | 37 |
| `/v1/reports` | 2.3, 2.6 | 1.8 |
| The pages `/` and `/disputes` | 1.5, 1.2 and 0.8, 1.0 | **160 and 236** |
| Any of the other eleven | At most 1.6 | At most 5.1 |

| Under load | |
|---|---|
| Verdicts a second, of 250 submitted | 249.9, 249.6 |
| A node that was down for 20 s is level, s | 0.7, 0.7 |
| The same with an empty folder, 17,500 verdicts behind | 1.0, 0.9 |
| A new follower, as far behind | 0.3, 0.3 |

## The worst

**Catching up in a large network** was by far the worst, and this lab cannot see it, since ten validators' batches are small and their paths short. It has [its own entry](headers-first.md).

**The search for disputes** is next. The archive has no index of them, so `/` and `/disputes` read back from the newest verdict for 150 ms a request, and remember what they found. That is slow only after a start on a
long history without disputes, and each request is bounded. We meant to read by pages, but a page reads its verdicts one by one too. An index in the store would end it. We left it.

## Bytes

In `world-storm` among 1,023 validators on 120 machines, a validator sent 5.4 Mbit/s at the median and 7.2 at most, over the run at `8d0c64c8`. At `8fa6c1a0` that was 5.2 and 9.0. So the goal of 25 holds on average.
It does not hold for bursts: the runs' peaks for a relay were 34 and 57 Mbit/s. In the first run 98% of the bytes were proposals.

Streams of events were not timed again. [The docs](figures-of-the-pre-releases.md#streams-after-an-outage) have their figures at this rate.
