"""Times what a network serves at 250 verdicts a second."""
