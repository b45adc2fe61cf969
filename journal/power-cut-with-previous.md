# A start with `--previous` waited for witnesses twice

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

**Found by** two testers (models that wrote none of the code), on real processes.

**How it showed.** Four nodes lost power while two had the flag, and a block took 67 s. With one of four down, each restart with the flag stopped the log for 36 s.

**Cause.** A node that was needed for the quorum listened for witnesses for 33 s before it started its child. That was meant for 0.4.0, which has no hold. 0.5.0 then held for 30 s more.

**Fix.** A child of 0.5.0 starts at once. Its own hold hears followers, and upgraded validators at the addresses that it knows, while the parent asks from a second port.
Only the child's port hears a witness that has moved, and the child can then show no more than a stranger. So if the second port finds no such stranger, the parent stops the child and listens there itself.
The same step brings back a node that has missed the switch behind a firewall which passes only its own port. Such stops are a minute apart, and twice that each time, since a stranger can be forged.

**Tests.** `all_lose_power_while_half_have_the_flag`, and two stories of snapshots, in `lab/switching/mishaps.py`. Without their witness, the restored nodes did go on. The tester's power cut took 30.7 s.

**Cost.** A forged stranger can make a cold start during an upgrade begin anew, once in its first minute. That can cost a block its minute, as every such start did before.
