"""Ten hosts on one Linux machine, whose links, power and clocks fail under `lattice run`."""
