# The signing record was written over the secret key

Date: 2027-01-07 · Kind: bug · Crate: store · Status: stands

**Found by** a tester (a model that wrote none of the code).

**How it showed.** The record is `v.key.1234abcd.signed`, so tab completion stops at `v.key`. With that as `--signing-record`, `node` logged a damaged record, overwrote the key and became healthy. `trust` also took another validator's record.

**Cause.** Any contents that were no record counted as a damaged one.

**Fix.** A file is opened only if it has a whole sector of a record, is blank, or is at most 1,024 bytes and marked as a record by the name `.signed` or a stamp beside it. The data folder's own files are refused by name, and so is a foreign file where a stamp would go.
`trust` checks that key, folder and record are one validator's.

**Tests.** `a_file_that_is_no_signing_record_is_left_as_it_is`, `only_a_record_is_opened_however_damaged` and `trust_takes_no_other_validators_record`.

**Cost.** A record with another name, both sectors damaged and no stamp must be deleted by hand.
