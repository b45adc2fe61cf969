# Addresses that can never work, and keys from a pipe

Date: 2027-01-08 · Kind: bug · Crate: cli · Status: stands

**Found by** testers (models that wrote none of the code).

**Addresses.** `genesis` took `127.000.000.010`, which the resolver reads as octal, an address with a zero-width space, and `0.0.0.0`. The host was checked by the rules for URLs, which forgive such forms,
and then kept as typed. Public key files also got a weaker check than `keygen`'s flag did.

One function now serves `keygen`, `genesis`, `move` and `propose`. A host is an IP address as the standard library reads it, or a name that the URL parser leaves as it is.
It also refuses the rest of the kind: multicast, broadcast, link-local and IPv4-mapped addresses, empty labels, punctuation, and ports such as `07600`, which hid two validators at one address.

| Option that lost | Why |
|---|---|
| Keeping the parser's reading | `127.000.000.010` would become `127.0.0.8`, which nobody meant |
| Looking the name up | It may not resolve until its machine is set up |
| Checking in the ledger, or as a node loads its genesis | A released network with one such address would no longer start, or its log no longer replay |

**Pipes.** `--key <(…)` failed with a bare "No such file or directory", since the record's default place resolved the key's link, even when `--signing-record` was given. Such a key now leaves the record to the data folder.
The first fix stopped there, but `move` reads the key file twice, and a node reads it again when keys change. A key that came from a pipe is now remembered. `rotate` refuses one, and so puts no plain file in a named pipe's place.

**Tests.** `no_command_takes_an_address_that_can_never_work` and `a_key_may_come_through_a_pipe`.
