//! Carries blocks' data and code between validators (`docs/architecture.md`).
//!
//! The bytes travel in *parts*, each with its path to the signed root. Each part has three *keepers*,
//! which follow from that root. The node that takes a block spreads the parts to them while the block is
//! being logged, so whoever is then asked to run it needs one round trip, to many peers at once. A keeper
//! that lacks its part gets it from the *holders*, who have the whole.
//!
//! The `Depot` makes all decisions, without IO. The [`Porter`] drives it on a thread of its own, between
//! the [`Carrier`] that lanes and clients hold, the [`Folder`], and the [`Dock`] in the node's loop.

mod consignments;
mod depot;
mod dock;
mod folder;
mod guests;
mod handle;
mod message;
mod outbox;
mod parked;
mod parts;
mod peers;
mod porter;
mod search;
mod stock;
mod timers;

pub use dock::{Dock, FIRST_GUEST, Log};
pub use folder::{Folder, Later, MemoryFolder};
pub use handle::{Calls, Carrier, Fetch, Figures, Miss, Purpose, channel};
pub use message::{Message, Reason, Tamper};
pub use parts::{Key, PART_BYTES, Part};
pub use porter::Porter;
pub use stock::MOST_STOCK_BYTES;
