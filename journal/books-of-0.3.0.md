# `wasm-follow` went on with books that it could not correct

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

Found by a tester (a model that wrote none of the code). A seat was slashed and given away under 0.3.0. After the upgrade the new operator
stayed charged with the leaver's 100,000,000, and `owed_by_key` lacked every earlier slash.

Books of 0.3.0 hold a sum for each seat, and neither its signers nor an era. The follower counted all handovers as done. Counting none as
done is as wrong: it forgives a slash of the new operator. Only the verdicts can tell the two apart.

So books without a network id are made again from verdict 0. They keep their old `next` as `first_news`, and verdicts before it are booked and
not printed. That also books the slashes of protocol 1, for which the changelog asked to delete the books. Cost: one reading of the history, during
which the sums in the file are those up to its `next`.

Test: `books_of_an_earlier_release_are_made_again_and_no_verdict_is_passed_on_twice`. It replaces one that demanded that the old sums be kept.

## Books with the same heads

0.4.0 compared the heads of such books with the verdicts. Two networks that number their slots alike have the same heads, so another
network's books were adopted, and none of the verdicts that they counted was passed on. The books hold nothing else that could tell:
0.3.0 summed penalties by seat in another way, and most networks have none. So the follower now refuses books that name no network until
its operator gives `--adopt`, as a node does with a data folder. The comparison of heads stays, since it catches a wrong `--adopt`.
