# A workload that waits for memory, and lanes too noisy to check

Date: 2027-01-06 · Kind: decision · Crate: execution · Status: stands

## The problem

The built-in workload touches no memory, and its runs differ by 1 to 3%. A Wasm interpreter on a shared host had shown 7 to 12%.
Executors with uneven units got neither noise filter, and P6 had never been shown for one.

## Filters for uneven units

| Option | |
|---|---|
| Small probes between chunks, to see when the machine is slow | A block that flushes the probe's cache would earn a discount. Not built |
| The lesser time of two runs, stretch by stretch | Safe against hidden work, but doubles the work and reads low beside single runs. Not built |
| **The executor's fuel in place of units, and at most a quarter off** | A 4 s block of underpriced steps still reads 3 s |

## The table's size decided everything

I began with 4 MiB, as a plausible working set. Its first run, 100 processes on a host with a load of 140, slashed no one but broke
P5 and P7: 4,308 repeats in 8,508 executions, and waits of 95 s. The probe swung by more than 25% all the time, and each swing
counted as new hardware. The step is now three times the probes' usual gap. Then, with 60 processes for 90 s, at a load of up to 324:

| Table | Log-sd of a 300 ms run: plain, filtered | Repeated | Honest slashed | Good rejected, of 74 |
|---|---|---|---|---|
| 1 MiB, the size of a core's cache | 0.60, 0.80 | 67% | **2** | 62 |
| 4 MiB | 0.11, 0.08 | 16% | 0 | 4 |
| **64 MiB** | 0.19, 0.18 | 1.8% | 0 | 0 |

The rejections at 1 and 4 MiB are largely the test's: blocks were sized with a warm cache, and ran 6.5 and 1.8 times as long. The
slashes are real. A working set that sometimes fits the cache runs at two speeds, several times apart.

I had expected the filters to narrow the scatter. They do against cold starts, on a table that fits the cache: at 256 KiB a 40 ms
run went from 0.49 to 0.08. At 64 MiB they only cut the slow tail, since the noise is the memory's and goes both ways.

The shipped workload has 64 MiB, because that is bound by memory whatever the neighbours do. But choosing the table that passes
is no fix, so the 1 MiB case got two rules.

## Two rules for noisy machines

On a noisy machine two outliers agree by chance. So one that is still 1.5× from what was expected starts again, and signs its fourth
attempt whatever it shows, so that no one can silence it. And one whose probes usually differ by more than a limit signs nothing.

| `noisy-upgrade`, 48 seeds: honest slashes; good blocks rejected | Jitter 0.2 | 0.25 | 0.3 | 0.4 |
|---|---|---|---|---|
| Neither rule | 4; 0 | 71; 1 | 387; 0 | 3,057; 14 |
| Starting again | 0; 0 | 3; 0 | 10; 0 | |
| And silence beyond 1.4× | 0; 0 | 1; 0 | 11; 0 | |
| **And silence beyond 1.3×** | 0; 0 | 0; 19 | 0; 91,959 | 0; 95,050 |

Starting again also raised the headroom at a jitter of 0.12 from 1.25 to 1.37. The last row trades a network that works and slashes
a few for one that stops and says why. P6 is the first demand, and the likelier case is one noisy machine among quiet ones, which then
just stays silent. With it the 1 MiB run withheld 1,881 of 2,266 executions, rejected nearly every block and slashed no one.
