# Five assumptions about libraries

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code), who read the libraries' sources and then showed each on real processes.

| What showed | Cause | Fix | Test |
|---|---|---|---|
| Silent name servers held a follower's reads for 5 s | A timeout does not end `getaddrinfo`, and look-ups filled the 512 threads that also read the disk | One look-up at a time for each upstream, whose last addresses serve meanwhile | `silent_name_servers_cost_one_look_up_and_no_time` |
| A name's second address was never tried | Only a connect timeout is divided among addresses, and there was none | One of 4 s | Only the tester's script, which needs a packet filter |
| An idle node exited 101 at a limit on threads | `spawn_blocking` panics | The panic hook names the cause and exits 3 | `tokios_panic_for_lack_of_a_thread_is_recognized` |
| A proxy's 500 made `submit` call an accepted block bad input | Only four statuses counted as passing | Any 5xx or 408 that is not a node's does, in both clients | `a_proxys_own_failure_is_no_bad_input` |
| Proofs took unknown keys | `deny_unknown_fields` does not reach nested types | `serde_ignored` on every body | `an_unknown_key_is_refused_at_any_depth_of_a_proof` |

Keeping a spare thread would mend only the call that the tester hit: the store and the check of many handovers spawn threads too. So the hook goes by the panic's message.
A command no longer waits at its end for a look-up that hangs.

**Cost.** A follower keeps its idle threads. After an upstream has moved, one more connection goes to its old address. Each body is parsed twice.
