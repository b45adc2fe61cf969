# The waits of 0.2.0 on 900 processes

Date: 2027-01-06 · Kind: measurement · Crate: testnet · Status: replaced

Each row is one run on a virtual AMD EPYC with 32 vCPUs, at a CPU share of 0.01, with the scenario's own seed.

These are of commit `97d22a9`, and waits are p50 / p99. P1 to P7 held in every run, and no good block was rejected.

| Scenario | Disputed, from submission | From the opening | Undisputed | Bad blocks punished | Protocol cores | Largest process |
|---|---|---|---|---|---|---|
| `mixed` | 4.1 / **5.9 s** | 1.6 / 2.7 s | 2.4 / 3.9 s | 24 of 24 | 11.1 | 46 MiB |
| Its targets | 8 s | 5 s | 3.5 s | All | 12 | 64 MiB |
| `cut-cable` | 4.3 / 5.8 s | 1.6 / 2.3 s | 2.5 / 4.3 s | 11 of 11 | 12.9 | 45 MiB |
| Its targets | 12 s | 8 s | 5 s | All | 12 | 64 MiB |
| `objector-flood` | 23.4 / 28.4 s | 17.2 / 22.7 s | 3.4 / 19.8 s | None were sent; 39 of 39 objectors slashed | 14.0 | 56 MiB |

Tests shared the machine in the first minute of `objector-flood`. 
Real processes can be slower than those: on five 8-core machines, 125 s of `peak-failure` at commit `2383d4a` had p99s of 21.6, 18.1 and 10.2 s.

## Against 0.1.0

Version 0.1.0 and commit `2b4f1a8` ran `mixed --duration 110s` alternately, on a 32-vCPU AMD EPYC without AVX-512 IFMA. Other tenants took
much of its CPU during the first pair. Each cell is a p99, 0.1.0 / now. Every run punished all 8 bad blocks.

| Seed | Disputed, from submission | From the opening | Undisputed | Protocol cores |
|---|---|---|---|---|
| 7200 | 25.0 / 11.3 s | 12.4 / 5.3 s | 10.4 / 6.8 s | 15.6 / 15.9 |
| 7201 | 22.5 / 9.6 s | 9.3 / 5.5 s | 5.8 / 5.8 s | 16.3 / 15.5 |
| 7202 | 17.5 / 7.7 s | 6.9 / 3.2 s | 5.5 / 4.8 s | 16.3 / 14.4 |

