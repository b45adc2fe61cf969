//! What must hold throughout a run. Each error starts with the name of its check.

mod calm;
mod conduct;
mod durability;
mod elections;
mod eras;
mod history;
mod log_time;
mod losses;
mod progress;
mod reach;
mod reports;
mod verdicts;

pub use calm::check_calm_waits;
pub use conduct::Conduct;
pub use durability::check_durable;
pub use elections::Holdings;
pub use eras::readable_handovers;
pub use history::{History, Reader};
pub use losses::Losses;
pub use progress::{Debt, HOPELESS, PROMISED};
pub use reach::Reach;
pub use verdicts::check_verdicts;
