//! The strokes that all plots are made of. Every `x` is a percentage of the plot's width, and all
//! else is in pixels, so a plot fits any screen and its text keeps its size.

use maud::{Markup, Render, html};
use std::{collections::BTreeMap, fmt::Write};

/// Told apart by lightness too, for readers who confuse red and green.
pub mod colour {
    pub const INK: &str = "#1c2430";
    pub const MUTED: &str = "#5b6675";
    pub const GRID: &str = "#e4e8ee";
    pub const BLUE: &str = "#2563c9";
    pub const TEAL: &str = "#0b8f84";
    pub const AMBER: &str = "#d98500";
    pub const PURPLE: &str = "#7b4bc4";
    pub const RED: &str = "#c62433";
    pub const RED_WASH: &str = "#fdeeee";
}

/// From the left edge to the right. Labels may reach into the margins beyond.
pub const ACROSS: (f64, f64) = (0.0, 100.0);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    Dot,
    /// Points right: "this much or more".
    Arrow,
    Cross,
    Ring,
}

/// In a page, it renders as an image with its legend below.
pub struct Plot {
    pub class: &'static str,
    pub height: f64,
    /// For those who cannot see it.
    pub description: String,
    pub content: Markup,
    /// Marks, their colours and their meanings.
    pub legend: Vec<(Mark, &'static str, String)>,
}

impl Render for Plot {
    fn render(&self) -> Markup {
        html! {
            figure {
                svg class={"plot " (self.class)} role="img" aria-label=(self.description)
                    height=(self.height) { (self.content) }
                ul.legend { @for (mark, colour, text) in &self.legend {
                    li {
                        svg width="12" height="12" aria-hidden="true" {
                            (dots(*mark, colour, 4.0, [(50.0, 6.0)]))
                        }
                        " " (text)
                    }
                } }
            }
        }
    }
}

impl Plot {
    /// An SVG file that needs no style sheet.
    pub fn file(&self) -> String {
        const LEGEND_ROW: f64 = 18.0;
        let row = |index: usize| self.height + 12.0 + index as f64 * LEGEND_ROW;
        let file = html! {
            svg xmlns="http://www.w3.org/2000/svg" class=(self.class) role="img"
                aria-label=(self.description) viewBox={"0 0 960 " (row(self.legend.len()))}
                font-family="system-ui, 'Segoe UI', Helvetica, Arial, sans-serif" font-size="12" {
                rect width="100%" height="100%" fill="#fff" {}
                svg x="80" width="856" overflow="visible" {
                    (self.content)
                    @for (index, (mark, colour, text)) in self.legend.iter().enumerate() {
                        (dots(*mark, colour, 4.0, [(0.5, row(index) - 4.0)]))
                        (label((0.5, 12.0), row(index), "start", colour::INK, text))
                    }
                }
            }
        };
        file.into_string()
    }
}

/// The text lies `dx` pixels from `x`. `anchor` is `start`, `middle` or `end`.
pub fn label((x, dx): (f64, f64), y: f64, anchor: &str, colour: &str, text: impl Render) -> Markup {
    html! { text x={(x) "%"} dx=(dx) y=(y) text-anchor=(anchor) fill=(colour) { (text) } }
}

/// Labels along the bottom, of which a narrow screen shows about four.
pub fn axis(y: f64, ticks: &[(f64, String)]) -> Markup {
    let step = ticks.len().div_ceil(4).max(1);
    html! {
        @for (index, (x, text)) in ticks.iter().enumerate() {
            g.wide[!index.is_multiple_of(step)] { (label((*x, 0.0), y, "middle", colour::MUTED, text)) }
        }
    }
}

pub fn vertical(x: f64, (top, bottom): (f64, f64), colour: &str) -> Markup {
    html! { line x1={(x) "%"} x2={(x) "%"} y1=(top) y2=(bottom) stroke=(colour) {} }
}

pub fn horizontal(y: f64, colour: &str) -> Markup {
    html! { line x2="100%" y1=(y) y2=(y) stroke=(colour) {} }
}

pub fn band((left, right): (f64, f64), (top, bottom): (f64, f64), colour: &str) -> Markup {
    let width = format!("{:.1}%", right - left);
    html! { rect x={(left) "%"} y=(top) width=(width) height=(bottom - top) fill=(colour) {} }
}

/// A path cannot hold percentages, so the marks at each `x` share a path that is placed there.
pub fn dots(
    mark: Mark,
    colour: &str,
    radius: f64,
    points: impl IntoIterator<Item = (f64, f64)>,
) -> Markup {
    let (r, d) = (radius, 2.0 * radius);
    let (shape, fill, stroke_width) = match mark {
        Mark::Dot => ("h0".to_owned(), "none", d),
        Mark::Arrow => (format!("m-{:.1} -{r}v{d}l{d} -{r}z", d / 3.0), colour, 0.0),
        Mark::Cross => (format!("m-{r} -{r}l{d} {d}m0 -{d}l-{d} {d}"), "none", r / 2.0),
        Mark::Ring => (format!("m-{r} 0a{r} {r} 0 0 0 {d} 0a{r} {r} 0 0 0 -{d} 0"), "none", 1.8),
    };
    let mut columns: BTreeMap<u16, String> = BTreeMap::new();
    for (x, y) in points {
        _ = write!(columns.entry((x * 10.0).round() as u16).or_default(), "M0 {y:.1}{shape}");
    }
    html! {
        @if !columns.is_empty() {
            g fill=(fill) stroke=(colour) stroke-width=(stroke_width) stroke-linecap="round" opacity="0.85" {
                @for (permille, path) in columns {
                    svg x={(f64::from(permille) / 10.0) "%"} overflow="visible" { path d=(path) {} }
                }
            }
        }
    }
}
