//! An operator's word that verdicts past an anchor are to be lost (`docs/recovery.md`, rule A4).

use anyhow::bail;
use lattice_node::GivenUp;
use std::{fmt, str::FromStr};

#[derive(clap::Args)]
pub struct GiveUp {
    /// Confirm that a continued genesis file gives up exactly this many of the node's verdicts, or
    /// `unknown` where damage keeps them from being counted
    #[arg(long, value_name = "VERDICTS")]
    give_up: Option<Loss>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Loss {
    Verdicts(u64),
    Unknown,
}

impl FromStr for Loss {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "unknown" => Ok(Self::Unknown),
            _ => text.parse().map(Self::Verdicts).or(Err("expected a number, or `unknown`")),
        }
    }
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Verdicts(count) => count.fmt(f),
            Self::Unknown => f.write_str("unknown"),
        }
    }
}

impl GiveUp {
    pub fn confirm(&self, GivenUp { verdicts, may_be_more }: GivenUp) -> anyhow::Result<()> {
        let (lost, what) = match (verdicts, may_be_more) {
            (0, true) => (Loss::Unknown, "an unknown number of verdicts".into()),
            (_, true) => (Loss::Verdicts(verdicts), format!("at least {verdicts} verdicts")),
            (_, false) => (Loss::Verdicts(verdicts), format!("{verdicts} verdicts")),
        };
        match self.give_up {
            named if named.unwrap_or(Loss::Verdicts(0)) == lost => Ok(()),
            Some(named) if lost == Loss::Verdicts(0) => bail!(
                "--give-up names {named} verdicts, but the genesis file gives up none of this node's, \
                 so nothing was changed. Check --genesis and --data, or leave the flag out"
            ),
            _ => bail!(
                "the genesis file gives up {what} that this node has held, and that clients may \
                 have been served, so nothing was changed. If the network has gone on under the old \
                 file since the new one was made, keep that file and reset no node, or run `lattice \
                 genesis --continue` again on this node's folder. To lose those verdicts, run this \
                 command again with `--give-up {lost}`"
            ),
        }
    }
}
