//! How far a machine's lengths are from the agreed ones, and how they scatter: a Kalman filter over
//! natural logarithms (L2).

use crate::level::SURPRISE;

/// The variance of a new machine's bias, and of its runs until they have shown their own.
const PRIOR: f64 = 0.15 * 0.15;
/// That guess at the scatter weighs as much as so many lessons, since a few runs can be steady by luck.
const PRIOR_LESSONS: f64 = 8.0;
/// Averages forget over about this many lessons.
const MEMORY: f64 = 32.0;
/// 1.45×: inside what C6 allows between a report's ratio and the ledger's.
const CORRECTION_MAX: f64 = 0.37;

/// A mean that counts its first values most.
#[derive(Clone, Copy, Default)]
struct Average {
    value: f64,
    count: f64,
}

impl Average {
    fn move_by(&mut self, gap: f64) {
        self.count += 1.0;
        self.value += gap / (self.count + 2.0).min(MEMORY);
    }
}

pub(crate) struct Bias {
    /// `None` until its first lesson. The ledger's trim, which learns from more blocks, stands in.
    machine: Option<f64>,
    /// The variance of that.
    pub doubt: f64,
    pub trim: f64,
    /// What each shard adds.
    shards: Vec<Average>,
    scatter: Average,
}

impl Bias {
    /// `probe_scatter` is all that a new machine has shown of its noise.
    pub fn new(probe_scatter: f64) -> Self {
        let scatter = Average { value: PRIOR.max(probe_scatter), count: PRIOR_LESSONS };
        Self { machine: None, doubt: PRIOR, trim: 0.0, shards: Vec::new(), scatter }
    }

    pub fn on(&self, shard: u16) -> f64 {
        let further = self.shards.get(usize::from(shard)).map_or(0.0, |shard| shard.value);
        self.allowed(self.machine.unwrap_or(self.trim) + further)
    }

    /// By how much more it may lower an estimate, and raise it.
    pub fn room_on(&self, shard: u16) -> [f64; 2] {
        let correction = self.on(shard) - self.trim;
        [CORRECTION_MAX - correction, CORRECTION_MAX + correction].map(|room| room.max(0.0))
    }

    /// The variance of one run.
    pub fn scatter(&self) -> f64 {
        self.scatter.value
    }

    /// The variance of one run on a machine whose bias is unknown.
    pub fn error_afresh(&self) -> f64 {
        self.scatter() + PRIOR
    }

    pub fn start_afresh(&mut self) {
        (self.machine, self.doubt) = (Some(0.0), PRIOR);
        self.shards.clear();
    }

    /// A surprise moves nothing, but lets the next lesson count in full.
    pub fn be_surprised(&mut self, by: f64) {
        self.doubt = self.doubt.max(by * by);
    }

    /// Two runs of one block show the scatter even where no length is ever agreed.
    pub fn learn_from_repeat(&mut self, gap: f64) {
        let seen = (gap * gap / 2.0).min(SURPRISE * SURPRISE * self.scatter());
        self.scatter.move_by(seen - self.scatter());
    }

    /// A run that the verdict cut short shows only that the bias is at least `shown`.
    pub fn learn_least(&mut self, shard: u16, shown: f64) {
        let residual = shown - self.on(shard);
        if residual > self.expected() {
            self.be_surprised(residual);
        }
    }

    pub fn learn(&mut self, shard: u16, shown: f64) {
        let (residual, expected) = (shown - self.on(shard), self.expected());
        let gain = self.doubt / (self.doubt + self.scatter());
        self.scatter.move_by(residual.abs().min(expected).powi(2) * (1.0 - gain) - self.scatter());
        if residual.abs() > expected {
            return self.be_surprised(residual);
        }
        let wanted = self.machine.unwrap_or(self.trim) + gain * residual;
        let allowed = self.allowed(wanted);
        self.machine = Some(allowed);
        let least_doubt = self.scatter() / MEMORY;
        self.doubt = (self.doubt * (1.0 - gain)).max(least_doubt) + (wanted - allowed).powi(2);
        let shard = usize::from(shard);
        self.shards.resize(self.shards.len().max(shard + 1), Average::default());
        self.shards[shard].move_by((1.0 - gain) * residual);
    }

    /// The largest residual that is no surprise.
    fn expected(&self) -> f64 {
        SURPRISE * (self.doubt + self.scatter()).sqrt()
    }

    fn allowed(&self, bias: f64) -> f64 {
        bias.clamp(self.trim - CORRECTION_MAX, self.trim + CORRECTION_MAX)
    }
}
