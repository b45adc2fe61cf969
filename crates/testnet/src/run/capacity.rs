//! How many validators a machine can carry, and at what CPU share.

use anyhow::{Result, bail};
use lattice_execution::CpuShare;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// What a validator needs besides its lane.
const PROTOCOL_CORES: f64 = 0.015;
const VALIDATOR_MIB: u64 = 24;
/// Round numbers, so that results from similar machines can be compared. Below the last, a block
/// is too little CPU to time well.
const SHARES: [f64; 7] = [0.5, 0.2, 0.1, 0.05, 0.02, 0.01, 0.005];

pub struct Machine {
    cores: usize,
    memory_mib: u64,
}

impl Machine {
    pub fn this() -> Result<Self> {
        let system = rustix::system::sysinfo();
        let memory_mib = (system.totalram * u64::from(system.mem_unit)) >> 20;
        Ok(Self { cores: std::thread::available_parallelism()?.get(), memory_mib })
    }

    /// In a dispute every lane runs at once. They get half of what the protocol leaves, since its
    /// load peaks then too.
    pub fn share_for(&self, validators: usize, lanes: usize) -> Result<CpuShare> {
        let Self { cores, memory_mib } = *self;
        let advice = "Shrink it with --validators, spread it with --hosts, use `lattice sim`, \
                      or insist with --cpu-share";
        let needed_mib = validators as u64 * VALIDATOR_MIB;
        if needed_mib > memory_mib {
            bail!(
                "{validators} validators need {needed_mib} MiB, and this machine has {memory_mib}. {advice}"
            );
        }
        if validators * lanes <= cores {
            return Ok(CpuShare::FULL);
        }
        let needed_cores =
            |share: f64| validators as f64 * (PROTOCOL_CORES + 2.0 * share * lanes as f64);
        match SHARES.into_iter().find(|&share| needed_cores(share) <= cores as f64) {
            Some(share) => Ok(CpuShare::new(share)?),
            None => {
                let needed = needed_cores(SHARES[SHARES.len() - 1]).ceil();
                bail!(
                    "{validators} validators need {needed} cores, and this machine has {cores}. {advice}"
                )
            }
        }
    }
}

/// The client holds a connection to every node, and the usual soft limit is 1,024 files.
pub fn allow_many_connections() -> std::io::Result<()> {
    let maximum = getrlimit(Resource::Nofile).maximum;
    Ok(setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?)
}

/// How many blocks the client may offer at once. The other files are for idle connections and the records.
pub fn most_offers() -> usize {
    getrlimit(Resource::Nofile).current.map_or(1 << 20, |files| files as usize / 4)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn share(validators: usize, cores: usize, memory_mib: u64) -> Result<f64, String> {
        let share = Machine { cores, memory_mib }.share_for(validators, 1);
        share.map(CpuShare::get).map_err(|error| error.to_string())
    }

    #[test]
    fn the_share_fits_the_machine() {
        assert_eq!(share(900, 32, 64_000), Ok(0.01));
        assert_eq!(share(40, 2, 4000), Ok(0.01));
        assert_eq!(share(1, 1, 4000), Ok(1.0));
    }

    #[test]
    fn more_lanes_get_a_smaller_share() {
        let share = |lanes| Machine { cores: 8, memory_mib: 4000 }.share_for(4, lanes).unwrap();
        assert_eq!([2, 4].map(|lanes| share(lanes).get()), [1.0, 0.2]);
    }

    #[test]
    fn too_small_a_machine_is_refused_with_the_reason() {
        assert!(share(900, 8, 64_000).unwrap_err().contains("need 23 cores"));
        assert!(share(900, 32, 8000).unwrap_err().contains("has 8000"));
    }
}
