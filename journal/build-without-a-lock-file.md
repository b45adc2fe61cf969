# A chain's own project did not build

Date: 2027-01-09 · Kind: bug · Crate: ci · Status: stands

**Found by** building `examples/wasm_chain` as the manual says, without the project's `Cargo.lock`. `commonware-utils` failed with five errors in a derive macro.

**Cause.** We pin four Commonware crates exactly, but they accept any later release of their six siblings, and a later `commonware-codec-macros` writes code
that the pinned ones cannot compile. The crates are versioned by date, so Cargo takes a breaking release for a compatible one. CI copies our lock file
into the example, and so could not see it.

**Fix.** `lattice-protocol` pins all ten. Moving to the later release would mend it only until the next one.

**Test.** `.ci/checks/fresh-build` resolves a new project that depends on Lattice. Before the fix it found two releases among the ten crates, and failed.
