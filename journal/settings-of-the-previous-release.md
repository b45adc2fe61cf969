# The previous release's settings and errors

Date: 2027-01-09 · Kind: bug · Crate: cli · Status: replaced

Testers (models that wrote none of the code) found the first four on real processes. I found the last while mending the first.

| How it showed | Cause | Fix |
|---|---|---|
| With `--config -`, the old program ran in the default folder, and the switch halted the log | The child got the parent's arguments, and read the drained pipe | It gets the resolved settings. A piped key or genesis is refused |
| `previous` and `adopt` were refused in a configuration file | They were declared apart from the other settings | They are among them |
| An address that was not assigned yet gave exit 2, after which the shipped unit never restarts | Errors before the switch were not marked as the machine's | They give 3 |
| A network with rules from 0.2.0 never switched from 0.4.0, and nothing said why | The signal's refusal went to a debug line | A step that fails 15 times in a row is a warning, and `lattice status` names the rule |
| A node with `--previous` dropped its `--roster` | The flag was not passed on | It is, and so is `--adopt`, if the old program's help lists them |

The child serves the API, so the parent cannot add to `/v1/status`. `lattice status` works the obstacles out from the same pages as the parent: old rules, the operator's own motion, and a change of seats.
From 0.5.0 a signal names no rules, so that network switched even before the fix.

**Tests.** `the_previous_program_gets_all_settings_even_from_a_pipe` and `a_socket_that_is_not_there_yet_is_no_bad_input_but_a_piped_genesis_is` in `tests/cli/switching.rs`, and `the_status_names_what_keeps_a_validator_from_signalling`.
The testers' four cases pass. The pipe's and the socket's were seen to fail from 0.5.0 without the fix. It costs nothing.
