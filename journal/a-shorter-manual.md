# What left the manual, and where it went

Date: 2027-01-10 · Kind: decision · Crate: docs · Status: stands

## The problem

The manual had 35,229 words in 0.6.0 and 48,611 at `2a8ee064`, by `cat docs/*.md | wc -w`. Each fix had added its condition to a rule, and each feature a page. An operator who looked for the runbook found it above 35 rules on starts, witnesses and drafts. The goal was 28,000 words, by cutting topics and not by packing sentences.

Our first guess was that topics which no longer exist would give most of that. They gave little, since `--previous` and `DataSource` had already left with their code. Nearly all of the text was true.

## Options

| Option | Why not, or why |
|---|---|
| Delete the numbered rules | The code cites them over a thousand times, and so do error messages and the Python audit |
| Move the design's pages to another folder | The count would fall, and no reader would gain |
| Shorten every sentence | The rules were hard to read already |
| **Ask of each passage who reads it** | Chosen |

## What went where

| Passage | Its reader | Now |
|---|---|---|
| The exact conditions of the rules of the ledger, of motions and of recovery | Whoever changes that code | Word for word in the opening comment of the module that applies each. The manual keeps each rule's number and what a user can rely on |
| The planner's figures, and the timers of the link, the carrier and the lanes | The same | Deleted, since the constants stand in the code with their reasons. The planner's README lists W1 to W15 |
| Routes, the executor's methods, and commands' flags | Clients and operators | Deleted where `openapi.json`, the trait or `--help` says the same |
| The cases that no design can decide | All | Once, in the known issues. Their reasons are beside the code |
| The steps from 0.6.0 and earlier | An operator, once | The changelog |

The seven promises, the verdict rule, every layout that a client needs, and the walkthroughs' commands are unchanged.

## What it costs

Outside the known issues and the figures, the manual lost about 19,000 words. **Nearly half of those were moved and not deleted,** 8,400 of them into comments. So the manual alone no longer gives every tie-break and wait of the ledger, and a second implementation of a validator must read those modules' opening comments. It needed the code before too, since the hashed state is that of the Rust types.

A rule now has two statements, a short and a full one, which can drift apart. No check compares them.
