# One statement for a block: parent, data and code

Date: 2027-01-10 · Kind: decision · Crate: protocol · Status: stands

This entry fixes a format and a plan. [Parents and heads](parents-and-heads.md) tells where the first part was built otherwise.

## The problem

A trial of 0.6.0 with revm and wasmtime found three things that a block's 78 signed bytes cannot say.

| Missing | What the trial saw |
|---|---|
| Its parent | Eight children of one parent were all accepted. 61 descendants of a rejected block got final proofs |
| Its data | Each chain writes a transport. A producer sent each block 39 times, and could hide it after its verdict |
| Its code | Compiling counts as the block's time. After an upgrade of 3.2 MB, 10 of 10 blocks of 15 ms were rejected |

Each needs new signed bytes, and producers in other languages should learn one new layout and not three. Today's statement,
its digest and its JSON must stay, and so must `Block { .. }` literals and 0.6.0's `Executor`.

## The decision

A block's statement is today's 78 bytes, and then any of three *parts*, each at most once and in this order. The namespace is
still `lattice-block`, and the digest is still the hash of the statement.

    statement = u16(shard), u32(slot), u64(units), salt, result, parent?, data?, code?
    parent    = u8(1), u32(slot), digest, result
    data      = u8(2), u32(length), root
    code      = u8(3), u32(length), root
    root      = RFC 6962's tree, as for verdicts, over the bytes cut into pieces of 16,384

A block without parts is today's block, byte for byte. Each part has a fixed length, so no two statements have the same
bytes. A node refuses a tag that it does not know. JSON has the optional keys `parent` (`slot`, `digest`, `result`), `data` and `code`
(`length`, `root`), and 0.6.0 refuses those keys by name. A length is at least 1.

In Rust, `Block` stays as it is. The new `Manifest` holds a `Block` and the three options, and `Entry::Block` carries it.
`crates/frozen` has its own `Block`, so old journals decode as before.

**The parent has a slot, a digest and a result.** The slot tells a parent that is still to come (its slot is free, so the child
waits) from one that has been rejected or lost its slot (so the child is rejected). The ledger remembers slots for good, and only
128 digests. The result makes a run depend on the statement alone, so a late reading, `check-executor` and a restarted worker need
no ledger. The ledger checks all three against the head. One proved verdict then shows a bridge the state before and after.

**Code is named like data.** A validator runs one block in 25, so it can miss the block that brought new code. With a length and a
root it can fetch the code as it fetches data, and prepare it before the clock starts. The ledger does not know which code
is right. The executor is told the root, and says `Invalid` if its state names another.

## The options that lost

| Option | Why not |
|---|---|
| New fields in `Block` | It breaks every `Block { .. }` literal, and every `test_block` has one |
| A second kind of block with its own namespace and entry | Each `match` that ends in `_ =>` would silently miss it. With one type the compiler finds every place |
| Everything inside the `salt`, as the hash of a side record | The ledger needs the parent at admission, so the record must be logged anyway. A client could not tell which salts are such hashes |
| Fixed fields, with zeros for none | A chain with its own transport would sign 72 zero bytes, and a fourth part would need a third layout |
| The parent as a result alone, like Polkadot's head data | Blocks that change nothing have equal results, so an old child could be next again |
| The parent as a digest alone | It saves 36 bytes. But the ledger cannot then tell "not yet" from "never" |
| One SHA-256 of all the data | A piece cannot be checked alone, so one peer's garbage spoils a fetch from ten and names no one |
| BLAKE3's own tree, as in Bao | Its root is the file's plain hash, which is attractive. But every client has SHA-256 and this tree already. `openssl speed` gave 1.8 GB/s for SHA-256 on pieces of 16 kB, so the target's 10 MB/s costs 0.6% of a core. Without SHA instructions it would be several times that |
| A root over erasure-coded pieces | It ties the statement to the number of seats, and makes producers encode. Nodes can code among themselves, and check the decoded pieces |
| Pieces of 1 kB, one for each datagram | The path of one piece among 8,192 has 416 bytes. At 16 kB it has at most 288 for 8 MiB, which is 1.8%, and a block of 1 MB still has 62 pieces to spread |

The parts make an `Entry` about twice as large in memory. At 9,000 entries a second that is 1.3 MB/s for each copy, which we
did not measure. If it shows in the simulator, box the block.

## The plan

Step 0 comes first, and cannot be split. After it the six tracks touch different files, but for `ledger.rs`,
`executor.rs` and the scenario's fields.

| Step | Work | Files |
|---|---|---|
| 0a | `Manifest` and its parts; `Entry::Block` carries it. The ledger refuses a part until its track is built | `protocol/src/entry.rs`, `ledger/src/{block,admission}.rs`, `planner/src/pool.rs`, `node/src/waiting_blocks.rs`, `api/src/routes/submit.rs`, `follower/src/routes.rs`; vectors, `client.py`, `checker/formats.py` |
| 0b | `Executor::begin_with(&Input)`, whose default calls `begin`. `Input` has the block, the parent's result, the bytes and the prepared code. `Executor::TAKES` names the parts that it understands, and a lane passes on a block with any other | `execution/src/{executor,job,attempt}.rs`, `isolated/wire.rs` |

### Parents and heads

One rule covers it: **a block is accepted only if its `parent` equals its shard's head, and then becomes the head.** Both may be none.

1. **The ledger.** Each shard has an optional head. A child is admitted once its parent's slot is taken. Only an acceptance
   waits, and the block stays open meanwhile. Blocks are closed parents first, so a chain of any length closes in one height.
   A block that can no longer be next is rejected, after its dispute if it has one. Descendants lapse with their ancestor.
2. **Its reason.** The codes of `reason` are fixed for good, and released clients refuse a fifth. So such a verdict has a null
   `reason`, as in protocols 1 and 2, and the word `orphan` in its extension. `evidence.rs` and both audits then expect a rejection where R4 accepts.
3. **Setting a head.** A motion carries the extension `"head", u16(shard)`, with a parent's 68 bytes or none. The genesis lists
   `heads`, and wraps the network's id as `stakes` does. Files: `protocol/src/{change,genesis}.rs`, `ledger/src/{governance,changing}.rs`, `src/changes/propose.rs`, `src/genesis.rs`.
4. **Proving heads.** A snapshot's `ledger` digest becomes `H("lattice-heads", root of the heads, rest)`. Released verifiers never
   open it. Use a tree, since a bridge wants one shard. Files: `protocol/src/checkpoint.rs`, `node/src/chain/state.rs`, `api/src/routes/proofs.rs`, `follower/src/snapshot.rs`, `src/verify.rs`.
5. **The door and the planner.** The leader packs a parent before its child, a child whose parent is unknown gets 202 and
   must not hold up its shard's queue, and no lane is asked about a block that only waits. Files: `planner/src/{pool,door,shard_queue,needs}.rs`, `node/src/waiting_blocks.rs`.
   Measure this first: a shard at 100 ms behind a disputed parent has 50 children that wait, and these must not take other shards' places.
6. **Checks.** Scenarios link their shards. `testnet/src/audit/`, `checker/` and `faultsim/src/checks/verdicts.rs` replay each
   shard's accepted blocks as a chain, and count a child's minute from its parent's verdict. Then measure `world-calm` with links.

Steps 3 to 6 can go side by side after step 1.

### The statement in the verdict

It goes whole into the verdict's `extension`, so the parts need no further layout there.

### Prepared code

It needs 0b. Until Lattice carries data, the code's bytes come from the executor's own folder.

1. `Executor::prepare(code) -> Result<Vec<u8>, _>` runs in a confined process of its own (`execution/src/isolated/once.rs` is the
   model). The node writes the output, by shard, code root and executor version, and hands it to workers as a sealed memory file.
2. A block whose code is not ready is treated as one whose data has not come. So slow compiling parks a block and never rejects it.
3. The limit is in the reference machine's time. Past it the validator passes as `unavailable`, which needs a margin and has no stake.
   A limit that slashes would make compile times evidence, and they are not steady enough. Charge the time in `charges.rs`.
4. The wasmtime example, and the adapter that runs a ticking VM on a coroutine. These need nothing above, and can begin at once.

### A chain's own tests

It needs nothing above. `testnet::validator` takes the program's executor in place of the built-in one, behind a small trait object, so
that `testnet` is compiled once. `run --blocks FILE` reads lines of a manifest, a path to its bytes, and `good`, `invalid` or `slow`.
The audit takes its truth from those labels. Liars need no change where they only alter readings. The simulator has no clock for real
code, so it keeps saying that it does not use the executor. Files: `src/testnet.rs`, `testnet/src/{validator,plan,client,audit/answers}.rs`.

### A second release of an executor

It needs nothing above. `Executor::VERSION` travels in a hello, as optional bytes after today's statement, and the roster keeps it.
`/v1/validators`, the metrics and the pages show it. `api/src/wire/{causes,warnings}.rs` name an outdated executor when most of those
who outvoted it have another version. The `[executor]` table and the folder reach the worker through `src/{config,worker}.rs`.

### Carrying the data

The arithmetic comes before the transport. In the goal's network (150 validators, 1 MB at 20 a second, 35 runs a block) a validator
takes in 37 Mbit/s of its 500. A block is 16 ms on one uplink, and 35 copies are 560 ms. The longest round trip is 280 ms. So a p99 of
400 ms from being asked allows **one round trip and no handshake, slow start or second hop**. A cold TCP or QUIC connection that
starts at ten packets needs four round trips for an eighth of a block.

Who will run a block is known only once it is logged. So the node that takes a block sends its pieces at once to about 16 *keepers*, which follow
from the digest. Each who is asked then gets a sixteenth from each keeper, and a keeper sends 2.2 MB, which is 35 ms. With 3% absent, 39% of blocks
have an absent keeper, so each piece needs two keepers or a code. In a dispute everyone serves the pieces that it has checked: 5 MB leaves one holder in 80 ms, and reaches all in two hops.

| Transport | For | Against | Checked |
|---|---|---|---|
| The link, at its lowest priority | No handshake and no slow start. One pacer, so votes never wait. Detours, one port, and the fault simulation | Datagrams of 1,232 bytes come to over 8,000 a second each way at the target, on the node's loop. The pacer knows the sender's uplink, and not the receiver's downlink | Read. History already travels so |
| QUIC with `quinn` | Well kept; batches its system calls; its first window can be set; `quinn-proto` has no IO, so it can be simulated | 1,022 connections, a second port and certificates. It does not know the link's votes, and has no detours | 0.11.12 is in `Cargo.lock`. Not run |
| HTTP over TCP with `hyper` | In the program already. The kernel does the work, and clients need this route anyway | An idle connection starts slowly again, and a pair talks only every few seconds. It fills the queue that votes share. Validators' API ports need not be reachable | Read |
| `iroh-blobs`, libp2p's Bitswap | Fetching of checked pieces is built | Their own hashes, identities and discovery, outside the simulation | General knowledge only |

We expect the link to win on the wait and to be at risk on CPU. So measure first what 80 Mbit/s each way costs on it, against the goal of a fifth
of a core, and on `quinn` beside it. Then, side by side:

1. A new crate `carrier` without IO: pieces and their paths, keepers, whom to ask for what, and each peer's allowance.
2. `store`: a folder of blocks' bytes, with the time for which they are kept and each shard's quota. The rules gain the two limits by an extension, since their layout is fixed.
3. `api` and `follower`: the body of `POST /v1/blocks`, with the signature checked before a byte is kept, and a route for the bytes.
4. `execution`: hand the bytes to `begin_with`. Only then delete `data/`.
5. Scenarios' sizes and withholding, in `testnet/src/sim/lines.rs` and `faultsim`.

If that cannot be whole before protocol 7 is final, the `data` part stays refused. Its layout costs nothing meanwhile.
