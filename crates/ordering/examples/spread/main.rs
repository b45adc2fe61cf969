//! Measures how proposals spread: every validator's real replica and link, in virtual time.

mod lines;
mod report;
#[cfg(test)]
mod tests;
mod world;

use clap::{Parser, ValueEnum};

/// Prints how long a proposal takes to its notarization, and what it costs each role.
#[derive(Clone, Debug, Parser)]
struct Setting {
    #[arg(long, default_value_t = 150)]
    validators: u16,
    /// The size of each batch, in kB.
    #[arg(long, default_value_t = 160)]
    batch: usize,
    /// Each validator's uplink, in Mbit/s.
    #[arg(long, default_value_t = 100.0)]
    uplink: f64,
    /// What an uplink's queue holds, in milliseconds.
    #[arg(long, default_value_t = 20)]
    queue: u64,
    /// In milliseconds.
    #[arg(long, default_value_t = 100)]
    round_trip: u64,
    /// Places the validators on the four continents of the `world-*` scenarios, in place of one round trip.
    #[arg(long)]
    continents: bool,
    /// Leaders measure no round trips, and so pick their helpers at random.
    #[arg(long)]
    random_helpers: bool,
    /// The share of datagrams that are lost at random.
    #[arg(long, default_value_t = 0.0)]
    loss: f64,
    /// What is wrong with as many validators as the network can bear.
    #[arg(long)]
    fault: Option<Fault>,
    /// The least time between two proposals, in milliseconds.
    #[arg(long, default_value_t = 350)]
    pace: u64,
    /// How many proposals to measure.
    #[arg(long, default_value_t = 12)]
    views: usize,
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Fault {
    /// They are down from the start.
    Dead,
    /// They do not vote for the proposal, keep asking for it, and corrupt or drop what they should
    /// pass on. They are drawn anew for each view, so no leader can avoid them.
    Lying,
    /// They do the same, and are always those nearest to the leader.
    Surrounding,
}

fn main() {
    println!("{}", world::run(Setting::parse()));
}
