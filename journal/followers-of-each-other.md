# Followers that listed each other never refused

Date: 2027-01-09 · Kind: bug · Crate: follower · Status: stands

**Found by** a reviewer of [the table of answers](refusals-that-counted.md).

**Cause.** A refusal must be unanimous, and the copy that came back round got `catching-up`, which may also mean that it has counted.

**Fix.** A follower that passes a forwarded request to no one answers 508 `dead-end`, and so does one that got only such answers. That upstream then counts as not asked. A liar who says so
only leaves the word to the other. A client still gets 503.

**Tests.** `followers_of_each_other_pass_on_their_validator_s_refusal` and `so_does_each_of_a_circle` failed first.
