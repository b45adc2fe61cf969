# A follower logged its upstream's password

Date: 2027-01-09 · Kind: bug · Crate: api · Status: stands

**Found by** a tester (a model that wrote none of the code).

**Cause.** Addresses were shown as given. So they were in every command's errors, in clap's quotation of a bad value, in `--help` with `LATTICE_NODE` set, and in `examples/client.py`. A follower's status and metrics name upstreams only by number.

**Fix.** `without_login` cuts all before the last `@`, since a user's name may be a token. An address whose password has a bare `/`, `?` or `#` is refused. The example, which never could log in, refuses a login.

**Test.** `no_command_shows_a_proxys_password`.

**Cost.** Two upstreams that differ only in their login count as one given twice.
