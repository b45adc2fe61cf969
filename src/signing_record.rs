//! Where a node keeps its signing record: never in the data folder, whose loss it must outlive.

use crate::config::Config;
use anyhow::{Context, ensure};
use lattice_protocol::Digest;
use lattice_store::{SigningFile, StoreError};
use std::path::{Path, PathBuf};

/// Opens the record where it is. A new one goes beside the key or, if that folder is read-only as
/// with mounted secrets, beside the data folder, which must exist.
pub fn open(config: &Config, network: &Digest) -> anyhow::Result<(PathBuf, SigningFile)> {
    let mut places = places(config, network)?;
    if let Some(existing) = places.iter().find(|place| place.exists()) {
        places = vec![existing.clone()];
    }
    let mut causes = Vec::new();
    for place in places {
        match SigningFile::open(&place) {
            Ok(file) => return Ok((place, file)),
            Err(error @ StoreError::SigningFile { .. }) => causes.push(error.to_string()),
            Err(error) => return Err(error.into()),
        }
    }
    anyhow::bail!(
        "{}; give --signing-record a writable path outside the data folder",
        causes.join("; ")
    )
}

fn places(config: &Config, network: &Digest) -> anyhow::Result<Vec<PathBuf>> {
    let data = config.data.canonicalize()?;
    let is_outside = |path: &Path| {
        !path.with_file_name(".").canonicalize().is_ok_and(|folder| folder.starts_with(&data))
    };
    if let Some(chosen) = &config.signing_record {
        let path = chosen.display();
        ensure!(is_outside(chosen), "the signing record {path} must be outside the data folder");
        return Ok(vec![chosen.clone()]);
    }
    // Named for the network, so that one key can serve in another without a clash.
    let suffix = format!("{}.signed", &network.to_string()[..8]);
    let places = [&config.key, &data].map(|beside| beside.with_added_extension(&suffix));
    let places: Vec<_> = places.into_iter().filter(|place| is_outside(place)).collect();
    Some(places)
        .filter(|places| !places.is_empty())
        .context("there is no place outside the data folder for the signing record")
}
