# The checker took addresses with a login

Date: 2027-01-09 · Kind: bug · Crate: checker · Status: stands

**Found by** a tester (a model that wrote none of the code), by reading. The checker cannot send a login, but wrote its addresses into the record and into errors. It did not check those of `--followers` at all.

**Fix.** Both lists are checked alike, and an address with a login is refused without being repeated. `test_an_address_with_a_login_is_refused_and_not_repeated` failed first.
