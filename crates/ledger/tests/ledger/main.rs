mod admission;
mod calibration;
mod disputes;
mod draws;
mod harness;
mod hostile;
mod roster;
mod routine;
