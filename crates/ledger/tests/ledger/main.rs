mod admission;
mod calibration;
mod disputes;
mod harness;
mod hostile;
mod roster;
mod routine;
