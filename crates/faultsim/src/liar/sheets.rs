//! Sheets that are forged, padded, or hold what is no vouch.

use super::{Liar, Sends, Trick};
use lattice_node::Message;
use lattice_protocol::{BlockRef, BriefSheet, HexBytes, MAX_SHEET_LINES, ValidatorId};
use lattice_testnet::conduct::false_version;
use rand::RngExt;

/// A forger is shunned, and could then play no other trick for a while.
const FORGERY_CHANCE: f64 = 0.05;
const LIE_CHANCE: f64 = 0.3;

impl Liar {
    pub(super) fn lie_in_sheet(
        &mut self,
        trick: Trick,
        to: Vec<ValidatorId>,
        brief: BriefSheet,
    ) -> Sends {
        let lies =
            self.rng.random_bool(if trick == Trick::Forge { FORGERY_CHANCE } else { LIE_CHANCE });
        let (serial, is_own) = (brief.serial, brief.validator == self.signer.me);
        let mut sends = vec![(to.clone(), Message::Sheet(brief))];
        let Some(mut sheet) = self.sheet.clone().filter(|_| lies && is_own) else { return sends };
        let line = self.rng.random_range(0..sheet.lines.len());
        let (block, reading) = sheet.lines[line];
        match trick {
            Trick::Forge => {
                sheet.validator = self.rng.random_range(0..=self.seats().id_space() as u16);
            }
            Trick::DoubleReport if self.rng.random() => {
                sheet.lines[line].1 = false_version(reading, self.keys.committee.rules());
            }
            Trick::DoubleReport => {
                let time_us = reading.time_us / 2;
                sheet.lines.insert(line, (block, lattice_protocol::Reading { time_us, ..reading }));
            }
            _ => {
                let other = BlockRef { digest: HexBytes(self.rng.random()), ..block };
                let padding = (if self.rng.random() { block } else { other }, reading);
                let length = self.rng.random_range(1..=MAX_SHEET_LINES + 50);
                sheet.lines.resize(length.max(sheet.lines.len()), padding);
            }
        }
        // The highest serial would keep out the true sheets of whoever it names, if that could be done.
        let serial = if trick == Trick::Forge { u64::MAX } else { serial };
        sends.push((to, self.signer.sheet(sheet, serial)));
        sends
    }
}
