# A stale trial, and two signals that an exec got wrong

Date: 2027-01-10 · Kind: bug · Crate: cli · Status: stands

**Found by** a tester (a model that wrote none of the code), on real processes, from accounts of public incidents.

| How it showed | Cause | Fix |
|---|---|---|
| Two nodes' settings got a typing error after their trials. Both stayed ready, and exited at the switch, which halted the log | A trial that had passed held for as long as the program's file was the same | It is repeated when the settings, the key or the genesis file change, and every ten minutes |
| After one failed exec, the first client that hung up killed the node | The standard library's `exec` puts SIGPIPE back to its default, and leaves it so | The node calls `execve` itself, and drops the handoff from its standard input after a failure |
| A SIGTERM during the trial at a start was forgotten | The signal was taken, and the exec did not look | The one function that executes a program ends the process instead, if a stop has come |

**Options.** We could have passed the running node's settings to the next program, as is done for pipes. But an operator could then mend settings that the new release refuses only by a restart.
A repeated trial that fails is run once more at once. A passing fault would otherwise withdraw the signal, and the three days' wait for stragglers could begin anew.

**What remains.** Settings that break within about a second of the exec, or the length of one trial, still stop the new program. A SIGTERM that comes between the last look and the kernel's replacing of the process is still lost. Closing that needs a handler that can be changed, which our libraries offer only as unsafe code.

**Cost.** Each staged file is run once in ten minutes.

**Tests.** `a_trial_is_repeated_once_the_settings_have_changed`, `a_stop_during_the_trial_at_a_start_is_not_forgotten`, and the last step of `nodes_execute_their_staged_programs_at_the_switch_and_one_without_stays_a_witness`. All three failed without the fixes.
The tester's three scripts passed on real processes, once each.
