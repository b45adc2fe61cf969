mod admission;
mod disputes;
mod harness;
mod hostile;
mod roster;
mod routine;
