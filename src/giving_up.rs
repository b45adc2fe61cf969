//! An operator's word that verdicts past an anchor are to be lost (`docs/recovery.md`, rule A4).

use anyhow::bail;

#[derive(clap::Args)]
pub struct GiveUp {
    /// Confirm that a continued genesis file gives up exactly this many of the node's verdicts
    #[arg(long, value_name = "VERDICTS")]
    give_up: Option<u64>,
}

impl GiveUp {
    pub fn confirm(&self, lost: u64) -> anyhow::Result<()> {
        match self.give_up {
            named if named.unwrap_or(0) == lost => Ok(()),
            Some(named) if lost == 0 => bail!(
                "--give-up names {named} verdicts, but the genesis file gives up none of this node's, \
                 so nothing was changed. Check --genesis and --data, or leave the flag out"
            ),
            _ => bail!(
                "the genesis file gives up {lost} verdicts that this node holds, and that clients may \
                 have been served, so nothing was changed. If the network has gone on under the old \
                 file since the new one was made, keep that file and reset no node, or run `lattice \
                 genesis --continue` again on this node's folder. To lose those verdicts, run this \
                 command again with `--give-up {lost}`"
            ),
        }
    }
}
