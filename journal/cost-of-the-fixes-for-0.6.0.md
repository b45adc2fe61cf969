# What the fixes cost on the main job

Date: 2027-01-09 · Kind: measurement · Crate: testnet · Status: stands

`lattice run realistic --duration 120s --seed 9101 --cpu-share 0.01`, 900 processes on an idle 32-core host, in three alternating pairs. All promises held, and each
run punished 8 of 8 bad blocks.

| | 0.5.0 (`9accc8ae`) | `2125b221` |
|---|---|---|
| Disputed p99, s | 6.7, 6.1, 6.8 | 5.8, 6.2, 6.3 |
| Undisputed p99, s | 3.6, 3.3, 3.6 | 3.2, 3.2, 3.5 |
| Protocol cores | 17.2, 16.7, 17.0 | 16.7, 16.8, 16.8 |

No cost shows. Each run has ten disputes, so its disputed p99 is its longest wait. This scenario has no hold, handover or data source, whose costs are in their own entries.
