//! What people look at: a validator's live pages, and the plots and HTML that they share with a
//! run's report.

mod dispute;
mod live;
pub mod plot;
pub mod view;

pub use dispute::Dispute;
pub use live::{routes, validators::roster};
