# Where to check that a key is a key

Date: 2027-01-06 · Kind: bug · Crate: protocol · Status: stands

A genesis could hold all-zero, identity or invalid keys. Proofs of possession covered only the voting key. Under ZIP 215 anyone can
sign for an Ed25519 key of small order, and such an X25519 key shares a secret that everyone knows.

Refusing only the points of small order is cheapest, but lets through a good key plus a small-order point: a second encoding of
someone's key, on which Ed25519 libraries disagree. So each key must be the canonical encoding of a point of prime order, which
costs two scalar multiplications a validator.

The check could go where every process decodes the genesis, or beside the proofs of possession. The 900 processes of a test network
skip the latter, since their supervisor made the keys. It went there. With 900 validators, `lattice node --print-config` took
0.70 to 0.72 s of CPU before and 0.77 to 0.78 s after (three runs each, release builds); in every test validator that would
have been about a minute of CPU for each run. Both builds gave that genesis the same id.
