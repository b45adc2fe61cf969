//! The strokes that all plots are made of.

use super::WIDTH;
use maud::{Markup, html};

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

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mark {
    Dot,
    /// Points right: "this much or more".
    Arrow,
    Cross,
    Ring,
}

/// An SVG image, with `description` for those who cannot see it.
pub fn canvas(class: &str, height: f64, description: &str, content: Markup) -> Markup {
    html! {
        svg xmlns="http://www.w3.org/2000/svg" class={"plot " (class)} role="img"
            aria-label=(description) viewBox={"0 0 " (WIDTH) " " (height)}
            font-family="system-ui, 'Segoe UI', Helvetica, Arial, sans-serif" font-size="12" {
            rect width=(WIDTH) height=(height) fill="#fff" {}
            (content)
        }
    }
}

/// `anchor` is `start`, `middle` or `end`.
pub fn label(x: f64, y: f64, anchor: &str, colour: &str, text: &str) -> Markup {
    html! { text x=(x) y=(y) text-anchor=(anchor) fill=(colour) { (text) } }
}

pub fn vertical(x: f64, (top, bottom): (f64, f64), colour: &str) -> Markup {
    html! { line x1=(x) x2=(x) y1=(top) y2=(bottom) stroke=(colour) {} }
}

pub fn horizontal(y: f64, (left, right): (f64, f64), colour: &str) -> Markup {
    html! { line x1=(left) x2=(right) y1=(y) y2=(y) stroke=(colour) {} }
}

/// Any number of marks as one path, which takes a tenth of the bytes of an element each.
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
    let path: String = points.into_iter().map(|(x, y)| format!("M{x:.1} {y:.1}{shape}")).collect();
    html! {
        @if !path.is_empty() {
            path d=(path) fill=(fill) stroke=(colour) stroke-width=(stroke_width)
                stroke-linecap="round" opacity="0.85" {}
        }
    }
}

/// A row of marks and their meanings, from `x` rightward.
pub fn legend(mut x: f64, y: f64, entries: &[(Mark, &str, String)]) -> Markup {
    // SVG cannot measure text, so the row is spaced by an average character.
    const CHARACTER_WIDTH: f64 = 6.6;
    html! {
        @for (mark, colour, text) in entries {
            @let start = x;
            @let () = x += 34.0 + text.chars().count() as f64 * CHARACTER_WIDTH;
            (dots(*mark, colour, 4.0, [(start + 4.0, y - 4.0)]))
            (label(start + 16.0, y, "start", colour::INK, text))
        }
    }
}
