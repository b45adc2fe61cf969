# Blocks wait at the door while their shard's bytes queue on the lines

Date: 2027-01-10 · Kind: decision · Crate: planner · Status: stands

## The problem

On crowded machines, 150 validators ran each block 58 times and delivered 12 of 20 a second ([K82](carrying-the-data.md#on-machines)). `lab/carrying/overload.toml` shows worse on one host: 36 validators with 8 Mbit/s are offered 12 blocks of 300 kB a second.
Their lines could carry about 7, and they delivered 0.6 to 1.6. Waiting made work in three places:

1. The door let in all that the ledger has places for, so fetches queued for up to a minute. The plan took the last for late, and asked others.
2. The carrier asked again for parts that were only queued. [Another entry](asking-at-the-lines-pace.md) has that.
3. Each node that a turned-away block was brought to spread it. [A third entry](bytes-that-wait-at-the-door.md) has that.

## The decision

The log shows no line's rate. It shows how long most of a block's sample took to run it, and how many of its shard's blocks were under way. Each shard gets the places that would make that wait 3 s beyond what lanes and heights explain,
and one more, as FAST TCP sizes its window. The rest get a 503. Blocks without bytes are not counted, so the simulator and all seeds without data are as they were.

| Not chosen | Why |
|---|---|
| A line for each validator in the forecast | Its rate can be learnt only while it is full, and a shard that withholds bytes would excuse every silence behind its blocks |
| One budget of bytes for all shards | A withholder would use it up for the others |
| Shutting the door while the oldest block is overdue | When it opens, the whole backlog comes in |
| Counting from a block's first answer, so that late bytes cost a shard nothing | Equal queues give no spread, and so no signal |

Only the chosen rule was built. Its price is that a producer whose bytes follow their blocks by seconds gets fewer places.

## The figures

Cells are verdicts in the first 100 s. Old and new ran side by side on a host whose load was 70 to 230, and the old is a release build and the new a dev build.

| Seed | `2a8ee064` | After |
|---|---|---|
| 101 | 57 | 263, with a draft whose wait was 2 s |
| 102 | 159 | 374 |
| 103 | 160 | 349 |

On seed 104, in 95 s, the carrier's pacing without this rule gave 200, this rule without the pacing 257, and both 314. All three had the offers, and the first two were drafts.

| Wait that it aims at | Blocks a second | Asked for each block, where 8 do | Of each uplink |
|---|---|---|---|
| 2 s, in one run | 3.0 | 8 to 10 | Half |
| 3 s, in seed 102 | 3.9 | About 20, of whom 11 fetch in time | Four-fifths |
| 3.5 s, in one run | 4.1 | About 18, of whom 10 do | Four-fifths |

**So the collapse is gone, and the goal is missed.** The network goes on at a little over half of what its lines could carry. A short wait leaves lines idle, and a longer one still draws stand-ins, who fetch. The next step is to
call no stand-ins for a shard that is short of lines, as none are called in a backlog. Nothing here was run on the crowded machines, where CPU was scarce and not bandwidth.

In the fault simulation, 16 validators with 3 Mbit/s each way get 1.4 times what they can carry. The old carrier and door end no such run within three minutes, even after a surge of 15 s. A draft had longest waits of 41, 46 and 68 s after surges of 15, 25 and 40 s.
The final code took 61 s after 25 s, and 89 s after 15 s once other changes had moved the first sounding. [That is a fault of the link](asking-at-the-lines-pace.md#what-is-left). So no passing test has a surge, and K82 stays, with a surge of a minute as its test.

## Wrong guesses

- **A shard lost its limit with one quick block.** A runner that was also the block's door makes one. Over 80 blocks then came in at once, and waits went back to 19 s. Places now grow by one for each quick block.
- **Any overdue block cut its shard's places.** Two lost blocks would then have shut the shard out for five minutes. We found that by reading. Only a block that someone has run tells of the lines.

## K65 needs a new protocol

Its shard sends four blocks a second whose data takes 25 s, so 100 are under way. The ledger gives it 8 places of its own and 56 shared ones, and lets 24 more wait for data. Once further ones wait, it takes the shared places away, which leaves the 32 that were seen.
Nodes could say `no-data` later, and reach 64 or at best 88. That would still fall behind, and a block must be parked before an objection opens its dispute. So we changed nothing.
