"""An outside client that records a test network's answers and checks them against the promises."""
