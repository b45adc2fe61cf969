//! Whole networks in the simulator, each with something that goes wrong.

mod bad_producers;
mod bare_quorum;
mod capacity;
mod chains;
mod door;
mod drawn_rules;
mod false_readings;
mod heavy_blocks;
mod honest_machines;
mod hostile_logs;
mod late_blocks;
mod lines;
mod mass_failures;
mod objections;
mod overloaded;
mod provable_work;
mod right_answers;
mod slow_data;
mod slow_lanes;
mod two_kinds;
