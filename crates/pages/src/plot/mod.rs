//! SVG plots, shared by the live page and the run report.

mod canvas;
mod dispute;
mod ratios;
mod scale;

pub use canvas::{ACROSS, Mark, Plot, axis, band, colour, dots, horizontal, label, vertical};
pub use dispute::dispute;
pub use ratios::ratios;
pub use scale::Scale;
