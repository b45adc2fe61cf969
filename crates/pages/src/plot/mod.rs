//! SVG plots, shared by the live page and the run report. They use attributes and no style sheet,
//! so that each also stands alone as a file.

mod canvas;
mod dispute;
mod ratios;
mod scale;

pub use canvas::{Mark, canvas, colour, dots, horizontal, label, legend, vertical};
pub use dispute::dispute;
pub use ratios::ratios;
pub use scale::Scale;

/// Every plot's width, in its own units.
pub const WIDTH: f64 = 960.0;
