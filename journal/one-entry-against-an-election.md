# One operator's entry stopped an election

Date: 2027-01-10 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code). A roster promises that what an operator supplies can spoil only its own entry. Three ways got round that.

## One key twice

An identity had the same bytes as its link key and its draw key, with a true proof. The roster compared keys only between entries, and the log also within one. So the
log refused the slate for ever, and no status said so, since a node showed only its refused motions. The roster now refuses that entry, and a refused part of a slate
is shown as an obstacle.

Calling the log's own check for each entry would be the same logic once. But its result changes as keys come into use, and the roster is checked once for each text,
since 2,000 proofs take 2 s.

## One address of the other IP version

The usual version was that of most *entries* of sitting operators. Among host names that can be one entry, whose address is not even used, and it got every newcomer
refused. The rule now goes by the log's addresses, and refuses only if over `f` seats have the other version. I deleted the vote among newcomers, since two liars
could win it against one honest operator. Among host names a slate can therefore mix versions. The roll call still shows who can be reached.

## Copied keys, which is open

A public file proves only its voting key. An operator with a low signing key can copy one key each from two honest newcomers, and takes both their places. I tried three
rules on paper. To refuse whoever clashes with two others lets two copiers put out one honest operator, and seats both. To refuse all who clash lets one copier put out
three. To prefer the earlier entry leaves it to the file's order. Only a proof of all four keys tells the owner from the copier, and that changes the public file.

## Tests

`an_operator_with_bad_keys_is_named_and_keeps_only_one_leaver_in` has the repeated key in place of its case of IP versions, which demanded the faulty rule.
`only_over_a_third_of_the_logs_addresses_rule_a_newcomers_ip_version_out` replaces that case.
