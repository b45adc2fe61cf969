# A test restarted a host while a killed validator still held its port

Date: 2027-01-07 · Kind: bug · Crate: cli · Status: stands

**Found by** the check `whole-tests`, once, on a machine at a load of over 100. In `hosts_that_are_killed_rejoin_the_run_with_their_data` a restarted validator exited with "Address already in use".

**Cause, by reading.** The test waits until the killed validators are zombies. Linux shows that state for a process's first thread, and the sockets stay open until its last thread has ended. We did not catch the race a second time.

**Fix.** The test waits for every thread. Its limits and assertions are as they were, and the product is unchanged: a host that is really killed holds no port.
