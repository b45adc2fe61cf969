mod bench;
mod checking;
mod errors;
mod lane;
mod stopwatch;
mod thread;
