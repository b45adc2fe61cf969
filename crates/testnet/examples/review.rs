//! A third of liars, their leaders and some producers together.
use clap::Parser;
use lattice_ledger::{Answer, Ledger, OpenBlock, Phase, has_margin};
use lattice_protocol::*;
use lattice_testnet::{hook::HOOK, plan::{Plan, Truth}, scenario::Scenario, sim::*, stalling::Tactic};
use std::time::Duration;

#[derive(Parser, Clone)]
struct Args {
    #[command(flatten)]
    tactic: Tactic,
    #[arg(long)] stall: bool,
    #[arg(long, default_value_t = 900)] n: u16,
    #[arg(long, default_value_t = 0)] down: u16,
    #[arg(long)] liars: Option<u16>,
    #[arg(long, default_value = "random")] pick: String,
    #[arg(long)] censor: Option<u16>,
    /// Censors stretch their terms.
    #[arg(long)] lag: bool,
    #[arg(long)] work: Option<u64>,
    #[arg(long, default_value_t = 180)] secs: u64,
    #[arg(long, default_value_t = 1)] seed: u64,
    /// The last so many shards flood.
    #[arg(long, default_value_t = 0)] flooders: u16,
    #[arg(long, default_value_t = 800)] flood_ms: u64,
    #[arg(long)] flood_invalid: bool,
    /// A flooder keeps this many blocks open.
    #[arg(long, default_value_t = 19)] keep: usize,
    /// Only faulty leaders log the flood, and put long blocks where liars can back them.
    #[arg(long)] grind: bool,
    /// Liars vouch for the flood at once, with this estimate in ms.
    #[arg(long)] claim: Option<u64>,
    /// Liars do the same on all other blocks, as backers and checkers.
    #[arg(long)] claim_all: Option<u64>,
    /// Liars approve the flood at once as checkers.
    #[arg(long)] cover: bool,
    /// Liars pass at once on all other blocks.
    #[arg(long)] pass: bool,
    /// Liars object to a block that is this old (s), all at once, if they are half of its answered checkers.
    #[arg(long)] object_at: Option<u64>,
    /// Liars say nothing in disputes.
    #[arg(long)] mute: bool,
    /// An outage from 40 s that lasts this long.
    #[arg(long)] outage: Option<u64>,
    /// Half of the honest have this many lanes, and liars claim 64.
    #[arg(long)] lanes: Option<u16>,
    /// More of the scenario file, with ; for a new line and _ for nothing.
    #[arg(long, default_value = "")] more: String,
    /// A flooder sends at most one block in 5 s.
    #[arg(long)] modest: bool,
    /// Faulty leaders log no blocks.
    #[arg(long)] drop_blocks: bool,
    /// Liars vouch at 44% of the truth, and one objects to such a block once it is this old, every 10 s at most.
    #[arg(long)] hold: Option<u64>,
    #[arg(long)] trace: bool,
}

fn unsigned<T>(message: T) -> Signed<T> { Signed { message, signature: Default::default() } }
fn report(ledger: &Ledger, open: &OpenBlock, validator: u16, finding: Finding, us: u64) -> Entry {
    let ratio_ppm = ledger.ratio_ppm(validator).unwrap_or(1_000_000);
    let probe_ns = ledger.calibration(validator).map_or(1, |k| k.profile.probe.scale(1) as u32);
    let reading = Reading { finding, time_us: us * u64::from(ratio_ppm) / 1_000_000, ratio_ppm, probe_ns };
    Entry::Report(unsigned(Report { validator, block: open.reference, reading }))
}

fn main() -> anyhow::Result<()> {
    let a = Args::parse();
    let mut sized = Scenario::parse("duration = '1s'")?;
    sized.resize(a.n)?;
    let (r, n, secs) = (sized.rules, a.n, a.secs);
    let count = a.liars.unwrap_or((n / 3).saturating_sub(a.down));
    let mut text = format!("seed = {}\nduration = '{secs}s'\nnetwork = {{ validators = {n}, shards = {}, backers = {}, checkers = {} }}\n", a.seed, r.shards, r.backers, r.checkers);
    let claimed = if a.lanes.is_some() { ", claimed_lanes = 64" } else { "" };
    if count > 0 { text += &format!("groups.liars = {{ count = {count}, pick = '{}'{claimed} }}\n", a.pick); }
    if let Some(lanes) = a.lanes { text += &format!("groups.many = {{ count = {}, lanes = {lanes} }}\n", n / 3 + 1); }
    if a.down > 0 { text += &format!("groups.down = {{ count = {}, pick = '{}' }}\n", a.down, a.pick); }
    text += &a.more.replace(';', "\n").replace('~', "'");
    text += "\n";
    if a.down > 0 { text += "[[event]]\nat = '20s'\nkind = 'crash'\ngroup = 'down'\n"; }
    if a.censor.is_some() { text += "[[event]]\nat = '20s'\nkind = 'censor'\ngroup = 'liars'\n"; }
    if a.lag { text += "[[event]]\nat = '20s'\nkind = 'lag'\ngroup = 'liars'\ndelay = '1200ms'\n"; }
    if let Some(o) = a.outage { text += &format!("[[event]]\nat = '60s'\nuntil = '{}s'\nkind = 'pause'\ngroup = 'all'\n", 60 + o); }
    let mut plan = Plan::new(Scenario::parse(&text)?);
    plan.spared_by_censors = (0..n).filter(|id| a.censor.is_some_and(|share| u32::from(*id) * 37 % 100 >= share.into())).collect();
    for block in plan.blocks.iter_mut().filter(|b| b.truth == Truth::Good) {
        block.work = a.work.map_or(block.work, Duration::from_millis);
    }
    let (shards, first) = (r.shards, r.shards - a.flooders);
    let slots = (plan.blocks.len() / usize::from(shards)) as u32;
    if a.flooders > 0 {
        plan.blocks.truncate(slots as usize * usize::from(shards));
        let never = Duration::from_secs(100_000);
        plan.blocks.iter_mut().filter(|b| b.shard >= first).for_each(|b| b.due = never);
        for slot in slots..slots + 20 * secs as u32 {
            for shard in 0..shards {
                let mut block = plan.blocks[0].clone();
                (block.shard, block.slot, block.due, block.truth, block.spoiled_by) = (shard, slot, never, Truth::Good, None);
                plan.blocks.push(block);
            }
        }
    }
    let liars = plan.groups.get("liars").cloned().unwrap_or_default();
    let mut is_liar = vec![false; n.into()];
    liars.iter().for_each(|&id| is_liar[usize::from(id)] = true);
    let (h, lies) = (a.clone(), is_liar.clone());
    let mut used = vec![0u64; shards.into()];
    let mut held_us = 0;
    let mut next = vec![slots; shards.into()];
    HOOK.set(Some(Box::new(move |ledger, leader, now_us, beacon, batch| {
        let lies = |id: u16| lies[usize::from(id)];
        if now_us < 23_000_000 { return; }
        let mut mine = Vec::new();
        let mut muted = Vec::new();
        for open in ledger.open_blocks() {
            let held = |seats: &[lattice_ledger::Seat]| -> Vec<u16> { seats.iter().filter(|s| lies(s.validator) && s.answer == Answer::Awaited).map(|s| s.validator).collect() };
            let is_flood = open.block.shard >= first;
            let claim = if is_flood { h.claim } else { h.claim_all };
            let before = mine.len();
            match (open.phase, claim) {
                (Phase::Backing, Some(ms)) => mine.extend(held(&open.backers).into_iter().map(|v| report(ledger, open, v, Finding::Valid, ms * 1000 - 10))),
                (Phase::Backing, None) if h.pass => mine.extend(held(&open.backers).into_iter().map(|validator| Entry::Pass(unsigned(Pass { validator, block: open.reference })))),
                (Phase::Checking, Some(ms)) if h.cover || !is_flood => mine.extend(held(&open.checkers).into_iter().map(|v| report(ledger, open, v, Finding::Valid, ms * 1000 - 10))),
                (Phase::Disputed(_), _) if h.mute => muted.push(open.reference),
                _ => {}
            }
            if let (Some(at), Phase::Checking) = (h.object_at, open.phase) {
                let (theirs, done) = (held(&open.checkers), open.checkers.iter().filter(|s| s.answer == Answer::Reported).count());
                if now_us + 50_000_000 >= open.expires_us + at * 1_000_000 && theirs.len() > done + 1 {
                    mine.extend(theirs.into_iter().map(|v| report(ledger, open, v, Finding::Timeout, 12_000_100)));
                }
            }
            if let Some(age) = h.hold {
                let is_shaded = open.reports_as(Role::Backer).any(|e| lies(e.validator));
                match (open.phase, held(&open.backers).first(), held(&open.checkers).first()) {
                    (Phase::Backing, Some(&v), _) if !is_shaded => mine.push(report(ledger, open, v, Finding::Valid, open.block.units * 44 / 100)),
                    (Phase::Checking, _, Some(&v)) if is_shaded && open.block.units > 250_000 && now_us >= open.logged_us + age * 1_000_000 && now_us > held_us + 10_000_000 => {
                        held_us = now_us;
                        mine.push(report(ledger, open, v, Finding::Timeout, 12_000_100));
                    }
                    _ => {}
                }
            }
            if mine.len() > before { muted.push(open.reference); }
        }
        batch.retain(|entry| match entry {
            Entry::Pass(p) => !(lies(p.message.validator) && muted.contains(&p.message.block)),
            Entry::Report(p) => !(lies(p.message.validator) && muted.contains(&p.message.block)),
            Entry::Block(_) => !(h.drop_blocks && lies(leader)),
            _ => true,
        });
        batch.extend(mine);
        if now_us > (secs - h.outage.unwrap_or(0)) * 1_000_000 || (h.grind && !lies(leader)) { return; }
        let block = |shard, slot, ms: u64| Entry::Block(unsigned(Block { shard, slot, units: ms * 1000, salt: HexBytes([1; 32]), result: HexBytes([u8::from(h.flood_invalid && ms > 1); 32]) }));
        let allowed: Vec<u32> = used.iter().map(|&u| if !h.modest { 10 } else { u32::from(u < now_us + 15_000_000) }).collect();
        let room = |shard: u16| (h.keep.saturating_sub(ledger.open_blocks().filter(|o| o.block.shard == shard).count()) as u32).min(allowed[usize::from(shard)]);
        let flood: Vec<Entry> = (first..shards).flat_map(|shard| { let from = next[usize::from(shard)]; (from..from + room(shard)).map(move |slot| block(shard, slot, h.flood_ms)) }).collect();
        let mut trial = ledger.clone();
        trial.apply(now_us, beacon, &[&batch[..], &flood].concat());
        for shard in first..shards {
            let from = next[usize::from(shard)];
            let logged: Vec<&OpenBlock> = trial.open_blocks().filter(|o| o.block.shard == shard && o.block.slot >= from).collect();
            let wins = |o: &&OpenBlock| !h.grind || match o.needs_margin {
                true => has_margin(r.backers + 3, &o.backers, |s| lies(s.validator)),
                false => o.backers.iter().filter(|s| lies(s.validator)).count() >= r.backers.into(),
            };
            let upto = logged.iter().rposition(wins).map_or(0, |last| last + 1);
            batch.extend(logged[..upto].iter().map(|o| block(shard, o.block.slot, if wins(o) { h.flood_ms } else { 1 })));
            next[usize::from(shard)] += upto as u32;
            used[usize::from(shard)] = used[usize::from(shard)].max(now_us) + 5_000_000 * upto as u64;
        }
    })));
    let (mut heavy, mut last) = (0, 0);
    let mut before: Option<Ledger> = None;
    let mut watch = |ledger: &Ledger, effects: &lattice_ledger::Effects| {
        if a.trace {
            let rejected = effects.verdicts.iter().filter(|v| v.decision == Decision::Reject && !v.disputed).filter_map(|v| before.as_ref()?.open_block(v.shard, v.slot));
            for o in rejected.chain(effects.opened.iter().filter_map(|b| ledger.open_block(b.shard, b.slot))).filter(|o| o.block.shard < first) {
                let show = |seats: &[lattice_ledger::Seat]| seats.iter().take(170).map(|s| { let c = match s.answer { Answer::Awaited => 'w', Answer::Passed => 'p', Answer::Reported => 'r', _ => 'l' }; if is_liar[usize::from(s.validator)] { c.to_ascii_uppercase() } else { c } }).collect::<String>();
                let honest: Vec<u64> = o.evidence.iter().filter(|e| !is_liar[usize::from(e.validator)]).map(|e| e.estimate_us / 1000).take(12).collect();
                let absent = ledger.validators().iter().filter(|v| v.absent.is_some()).count();
                eprintln!("at {} age {} ms {} {:?} absent {absent} checkers {} {honest:?}\n  B {}\n  C {}", ledger.now_us() / 1000, (ledger.now_us() - o.logged_us) / 1000, o.block.units / 1000, o.dispute().map(|d| d.opener), o.checkers.len(), show(&o.backers), show(&o.checkers));
            }
            before = Some(ledger.clone());
        }
        heavy += effects.accepted.iter().filter(|o| o.block.shard >= first && o.block.units > 1000).count();
        if a.trace && ledger.now_us() / 10_000_000 > last {
            last = ledger.now_us() / 10_000_000;
            let of = |flood: bool| [0, 1, 2, 3].map(|k| ledger.open_blocks().filter(|o| (o.block.shard >= first) == flood && k == match o.phase { Phase::Queued => 0, Phase::Backing => 1, Phase::Checking => 2, _ => 3 }).count());
            let absent = (0..n).filter(|&v| !is_liar[usize::from(v)] && ledger.validator(v).absent.is_some()).count();
            let margin = ledger.open_blocks().filter(|o| o.needs_margin).count();
            eprintln!("{last}0s others {:?} flood {:?} honest absent {absent} margin {margin} heavy {heavy}", of(false), of(true));
        }
    };
    let records = match a.stall {
        true => a.tactic.simulate(plan, &liars, watch),
        false => simulate_with(plan, Timing::default(), |ledger, entry| {
            let Entry::Report(Signed { message: r, .. }) = *entry else { return };
            if a.mute && is_liar[usize::from(r.validator)] && ledger.open_block(r.block.shard, r.block.slot).is_some_and(|o| o.dispute().is_some()) {
                *entry = Entry::Pass(unsigned(Pass { validator: r.validator, block: r.block }));
            }
        }, &mut watch),
    };
    let (mut good, mut rejected, mut bad_accepted, mut disputed, mut waits) = (0, [0; 3], 0, 0, Vec::new());
    for (block, verdict) in records.outcomes() {
        if block.shard >= first || block.submitted_s > 99_999.0 { continue; }
        if a.outage.is_none_or(|o| block.submitted_s >= (60 + o) as f64) { waits.push(block.final_s.unwrap_or(9999.0) - block.submitted_s); }
        let Some(v) = verdict else { continue };
        disputed += usize::from(v.disputed);
        if block.truth != Truth::Good { bad_accepted += usize::from(v.decision == Decision::Accept && (block.truth == Truth::Invalid || block.work_ms >= 4000.0)); continue; }
        good += 1;
        if v.decision == Decision::Reject { rejected[if v.disputed { 2 } else { usize::from(v.closed_us - v.logged_us >= 45_000_000) }] += 1; }
    }
    waits.sort_by(f64::total_cmp);
    let slashed = |liar| records.verdicts.iter().flat_map(|v| &v.slashed).filter(|&&v| is_liar[usize::from(v)] == liar).count();
    let benched = |liar| records.measurements.benched.iter().flatten().filter(|&&v| is_liar[usize::from(v)] == liar).count();
    let args: Vec<String> = std::env::args().skip(1).collect();
    println!("rej {}/{good} {rejected:?} badacc {bad_accepted} disp {disputed} wait {:.0}/{:.0} honest {}s {}b liars {}s {}b flood_ok {heavy} late {} | {}",
        rejected.iter().sum::<usize>(), waits[waits.len() / 2], waits[waits.len() - 1], slashed(false), benched(false), slashed(true), benched(true), waits.iter().filter(|&&s| s > 60.0).count(), args.join(" "));
    Ok(())
}
