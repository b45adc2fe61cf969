//! What a node that follows a roster file shows of it.

use lattice_protocol::Digest;
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(tag = "state", rename_all = "kebab-case")]
pub enum RosterState {
    /// The network matches the file, or will by motions that have passed.
    Matched,
    /// So many changes have yet to pass.
    Pending {
        changes: usize,
        /// What holds some of them up, for people. The rest go ahead.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        obstacles: Vec<String>,
    },
    /// This motion goes against the file, and may still pass.
    Opposed {
        #[schema(value_type = String)]
        motion: Digest,
    },
    /// The file is missing or wrong, so the node proposes and approves nothing.
    Refused { cause: String },
}

impl RosterState {
    /// Whether it needs an operator.
    pub fn is_trouble(&self) -> bool {
        match self {
            Self::Matched => false,
            Self::Pending { obstacles, .. } => !obstacles.is_empty(),
            Self::Opposed { .. } | Self::Refused { .. } => true,
        }
    }
}

impl fmt::Display for RosterState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Matched => write!(f, "all that the roster file asks for has passed"),
            Self::Pending { changes, obstacles } => {
                let plural = if *changes == 1 { "" } else { "s" };
                write!(f, "the roster file asks for {changes} more change{plural}")?;
                obstacles.iter().try_for_each(|obstacle| write!(f, "; {obstacle}"))
            }
            Self::Opposed { motion } => {
                write!(f, "motion {motion} goes against the roster file, and may still pass")
            }
            Self::Refused { cause } => write!(f, "the roster file is ignored: {cause}"),
        }
    }
}
