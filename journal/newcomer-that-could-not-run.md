# A newcomer took the seat, and then could not run

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code), 5 times of 5.

**How it showed.** Its record was another network's, its folder another seat's, or its API port taken. It signed its arrival, the leaver lost the seat, and only then did the node exit. With one other down, the log stood still.

**Cause.** All three were checked as the node starts, which is after the handover.

**Fix.** Once `f + 1` validators name one seat, the newcomer checks its folder and record against it, and signs an arrival for no other. It tries the API's port, and starts its executor once, before it begins to wait.
It does not hold the port meanwhile, since clients would hang on a socket that no one serves.

**Tests.** `a_newcomer_with_another_seats_files_leaves_the_seat_to_its_holder` and `a_newcomer_whose_api_port_is_taken_does_not_wait_for_its_seat`. No test has an executor that cannot start.

**Cost.** A newcomer on the leaver's machine needs an API port of its own from the start.
