//! Cuts a failing plan down to the faults that matter.

use super::Plan;

impl Plan {
    /// Drops runs of faults, ever shorter, and then liars' tricks, for as long as `still_fails`.
    pub fn shrink(mut self, still_fails: impl Fn(&Self) -> bool) -> Self {
        let mut run = self.faults.len();
        while run > 1 {
            run = run.div_ceil(2);
            for start in (0..self.faults.len()).step_by(run).rev() {
                let mut smaller = self.clone();
                smaller.faults.drain(start..self.faults.len().min(start + run));
                if still_fails(&smaller) {
                    self = smaller;
                }
            }
        }
        for host in 0..self.hosts.len() {
            let mut smaller = self.clone();
            if let Some(lies) = &mut smaller.hosts[host].lies {
                lies.tricks.clear();
                if still_fails(&smaller) {
                    self = smaller;
                }
            }
        }
        self
    }
}
