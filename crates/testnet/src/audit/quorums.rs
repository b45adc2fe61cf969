//! Whose signatures count, as seats are added and vacated.

use super::{about, bands::is_guarded};
use crate::{
    records::{Records, Seated},
    scenario::Kind,
};
use lattice_protocol::{Certificate, Header, era_of};
use std::collections::BTreeSet;

fn flaw(seatings: &[Seated], header: &Header, certificate: &Certificate) -> Option<String> {
    let (seated, height) = (seatings.get(era_of(header.view) as usize)?, header.height);
    if let Some(stranger) = certificate.signers.iter().find(|signer| !seated.0.contains(signer)) {
        return Some(format!("height {height} is signed by {stranger}, who has no seat"));
    }
    let (signers, seats) = (certificate.signers.count(), seated.0.len());
    (signers < seated.quorum())
        .then(|| format!("height {height} is signed by {signers} of {seats}"))
}

/// P2: two-thirds of its own era's seats have signed each header that was served.
pub fn short_certificates(records: &Records) -> Vec<String> {
    let Some(served) = &records.served else { return Vec::new() };
    let answered = served.answers.iter().filter_map(|answer| answer.proof.as_ref());
    let (seatings, mut breaches) = (records.seatings(), BTreeSet::new());
    for proof in served.proofs.iter().chain(answered) {
        let ends = proof.handovers.iter().map(|it| (&it.header, &it.certificate));
        let all = ends.chain([(&proof.finality.header, &proof.finality.certificate)]);
        breaches.extend(all.filter_map(|(header, signed)| flaw(&seatings, header, signed)));
    }
    breaches.into_iter().collect()
}

/// P2: a quorum of the old set stays, and those who stay are a quorum of the new.
pub fn leaps(records: &Records) -> Vec<String> {
    let (seatings, mut breaches) = (records.seatings(), Vec::new());
    let steps = records.measurements.eras.iter().zip(seatings.windows(2));
    for (era, sets) in steps.filter(|(era, _)| !era.seats.is_empty()) {
        let staying = sets[0].0.iter().filter(|&&seat| !era.unseats(seat)).count();
        if sets.iter().any(|seated| staying < seated.quorum()) {
            let (old, new, height) = (sets[0].0.len(), sets[1].0.len(), era.height);
            breaches
                .push(format!("{staying} stay as {old} seats become {new} after height {height}"));
        }
    }
    breaches
}

/// P4: a block is judged by those who hold seats at its verdict. A leaver's guarded report stands.
pub fn reports_without_a_say(records: &Records) -> Vec<String> {
    let mut breaches = Vec::new();
    for verdict in records.verdicts.iter().filter(|verdict| !verdict.reports.is_empty()) {
        let ends_us = records.measurements.eras.iter().map(|era| era.time_us);
        let ends_us = ends_us.filter(|us| (verdict.logged_us..verdict.closed_us).contains(us));
        let earlier = Vec::from_iter(ends_us.flat_map(|us| records.seated_at(us).0));
        let seated = records.seated_at(verdict.closed_us);
        let strangers = verdict.reports.iter().filter(|it| {
            !(seated.0.contains(&it.validator)
                || (is_guarded(it) && earlier.contains(&it.validator)))
        });
        breaches.extend(strangers.map(|report| {
            let what = format!("{} is counted, and has no say in it", report.validator);
            about(verdict.shard, verdict.slot, what)
        }));
    }
    breaches
}

/// P6: no seat comes or goes but as the scenario asks.
pub fn unasked_resizings(records: &Records) -> Vec<String> {
    let made = records.measurements.eras.iter().flat_map(|era| &era.seats);
    let breach = |&(seat, is_added): &(_, bool)| {
        let (kind, done) =
            if is_added { (Kind::AddSeats, "added") } else { (Kind::VacateSeats, "vacated") };
        let is_asked = records.plan.events_of(seat).any(|event| event.kind == kind);
        (!is_asked).then(|| format!("seat {seat} is {done} for no cause"))
    };
    made.filter_map(breach).collect()
}
