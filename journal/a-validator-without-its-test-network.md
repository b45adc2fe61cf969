# A validator without its test network

Date: 2027-01-10 · Kind: decision · Crate: cli · Status: stands

This entry was written afterwards, from `4662b90d`, `d094aadd`, `a4f412ee` and the code. None of the three was timed, no sizes were noted, and there is no record of other options.

## The problem

A review of the design found two ways in which test code reached what operators run.

- **A release build had Tokio's test clock.** Cargo unites the features of all default members of a workspace, and the fault simulation was one. So a plain `cargo build --release` turned `test-util` on.
- **Every chain compiled the whole test network, and shipped the liar.** The operators' commands imported that crate only to read times and rules, and to print messages.

## The decision

| Change | What guards it |
|---|---|
| A plain build covers only the command | The check `package` fails if that build has `test-util` |
| The crate `wording` reads times and rules, so the operators' commands need no test network | The compiler, once the feature below is off |
| The default feature `testnet` holds `run`, `sim`, `sweep`, `scenarios` and `audit` | The WebAssembly example builds without it |

The feature is on by default, so the README's first command still plays a test network.

## What it costs

`cargo build` and `cargo test` now need `--workspace` to cover the crates. The changelog has that step.
