//! Reads a scenario's TOML.

use super::{
    Amendment, Disk, EVERYONE, Event, Group, Hardware, Kind, Lines, Scenario, Site, Traffic,
    lines::check_round_trips,
    values::{Fraction, Multiplier, Offset, Period, Rate, Time},
};
use lattice_protocol::{LaneCount, MAX_AMOUNT, MAX_SHARDS, Rules};
use lattice_wording::{RulesTable, check_scenario_rules};
use serde::Deserialize;
use std::{collections::BTreeMap, num::NonZeroU16, ops::Range, time::Duration};
use toml::Spanned;

/// Every validator process holds the whole plan.
const MOST_BLOCKS: u128 = 2_000_000;
/// A file given by mistake may be one line of megabytes.
const QUOTED_CHARACTERS: usize = 200;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {cause}\n    {text}")]
pub struct ScenarioError {
    pub line: usize,
    pub text: String,
    pub cause: String,
}

/// A cause, and the bytes of the file that it is about.
type Flaw = (Range<usize>, String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    name: Option<Spanned<String>>,
    seed: Option<u64>,
    duration: Option<Spanned<Period>>,
    network: Option<Spanned<NetworkTable>>,
    rules: Option<Spanned<RulesTable>>,
    hardware: Option<Spanned<Hardware>>,
    traffic: Option<Spanned<Traffic>>,
    lines: Option<Spanned<Lines>>,
    #[serde(default)]
    sites: BTreeMap<String, Spanned<Site>>,
    #[serde(default)]
    groups: BTreeMap<String, Spanned<Group>>,
    #[serde(default)]
    event: Vec<Spanned<EventTable>>,
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct NetworkTable {
    validators: Option<u16>,
    shards: Option<u16>,
    slot: Option<Period>,
    backers: Option<u16>,
    checkers: Option<u16>,
    /// Ignored, like `genesis --unpinned`.
    pin_reference: Option<bool>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EventTable {
    at: Spanned<Time>,
    until: Option<Spanned<Time>>,
    kind: Spanned<KindName>,
    group: Option<Spanned<String>>,
    from: Option<Spanned<String>>,
    per_minute: Option<Spanned<Rate>>,
    work: Option<Spanned<Period>>,
    claim: Option<Spanned<Period>>,
    declares: Option<Spanned<Period>>,
    data_for: Option<Spanned<String>>,
    silent: Option<Spanned<bool>>,
    unstaked: Option<Spanned<bool>>,
    factor: Option<Spanned<Multiplier>>,
    disk: Option<Spanned<Disk>>,
    lanes: Option<Spanned<LaneCount>>,
    one_way: Option<Spanned<bool>>,
    delay: Option<Spanned<Time>>,
    loss: Option<Spanned<Fraction>>,
    share: Option<Spanned<Fraction>>,
    offset: Option<Spanned<Offset>>,
    shards: Option<Spanned<NonZeroU16>>,
    amount: Option<Spanned<i64>>,
    rules: Option<Spanned<RulesTable>>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "kebab-case")]
enum KindName {
    SlowBlocks,
    InvalidBlocks,
    FalseTimeouts,
    FalseInvalid,
    CoverUp,
    RubberStamp,
    Misreport,
    CoScale,
    Equivocate,
    Withhold,
    FalseNoData,
    DoubleSign,
    Censor,
    HardwareChange,
    BitFlips,
    WrongExecutor,
    NoData,
    WithholdData,
    Crash,
    Pause,
    Partition,
    Lag,
    ClockSkew,
    Surge,
    ReplaceSlashed,
    RotateKeys,
    ChangeRules,
    AddShards,
    RetireShards,
    ChangeStake,
    AddSeats,
    VacateSeats,
    RestartAtHandovers,
}

impl Scenario {
    /// Reads a scenario file. Letter case matters only in `name`.
    pub fn parse(text: &str) -> Result<Self, ScenarioError> {
        let text = text.trim_start_matches('\u{feff}');
        // ASCII lowering moves no byte, so every span still points into the text as written.
        let file = toml::from_str::<File>(&text.to_ascii_lowercase())
            .map_err(|error| (error.span().unwrap_or(0..0), error.message().to_owned()));
        file.and_then(|file| file.into_scenario(text)).map_err(|(span, cause)| {
            let line = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
            let text = text.lines().nth(line).unwrap_or_default().trim();
            // A key file may have been given by mistake.
            let text = text.split_inclusive("\"secret\"").next().unwrap_or_default();
            let text = text.chars().take(QUOTED_CHARACTERS).collect();
            ScenarioError { line: line + 1, text, cause }
        })
    }

    pub(super) fn check_length(&self) -> Result<(), String> {
        let end = self.producers_time(self.duration);
        let slots = |shard| end.as_nanos().div_ceil(self.slot_of(shard).as_nanos());
        match (0..self.shards_in_the_end()).map(slots).sum() {
            ..=MOST_BLOCKS => Ok(()),
            blocks => Err(format!("that makes {blocks} blocks, and a run holds {MOST_BLOCKS}")),
        }
    }
}

fn unwrap_table<T: Default>(table: Option<Spanned<T>>) -> (Range<usize>, T) {
    table.map(|table| (table.span(), table.into_inner())).unwrap_or_default()
}

impl File {
    fn into_scenario(self, text: &str) -> Result<Scenario, Flaw> {
        let (network_span, network) = unwrap_table(self.network);
        let (rules_span, rules) = unwrap_table(self.rules);
        if network.pin_reference == Some(false) {
            crate::tell!(
                "warning: `pin_reference = false` is ignored: a lying third could set an unpinned reference as far off as the machines' speeds differ"
            );
        }
        let sized = network.rules();
        check_scenario_rules(&sized).map_err(|cause| (network_span, cause))?;
        let rules = rules.amend(sized);
        check_scenario_rules(&rules).map_err(|cause| (rules_span, cause))?;
        let (traffic_span, traffic) = unwrap_table(self.traffic);
        check_traffic(&traffic, rules.shards).map_err(|cause| (traffic_span, cause))?;
        let (hardware_span, hardware) = unwrap_table(self.hardware);
        if hardware.most_lanes.is_some_and(|most| most.get() < hardware.lanes.get()) {
            return Err((hardware_span, "`most_lanes` must be at least `lanes`".into()));
        }
        let groups = check_groups(self.groups, rules.validators)?;
        let has_lines = self.lines.is_some()
            || !self.sites.is_empty()
            || groups.values().any(|group| group.uplink_mbit.is_some());
        let (lines_span, lines) = unwrap_table(self.lines);
        lines.check().map_err(|cause| (lines_span, cause))?;

        let as_written = |name: Spanned<String>| {
            let value = text[name.span()].parse::<toml::Value>().and_then(toml::Value::try_into);
            value.map_err(|error| (name.span(), error.message().to_owned()))
        };
        let duration_span = self.duration.as_ref().map_or(0..0, Spanned::span);
        let mut scenario = Scenario {
            supplied: Vec::new(),
            name: self.name.map_or(Ok("unnamed".into()), as_written)?,
            seed: self.seed.unwrap_or(1),
            duration: self.duration.map_or(Duration::from_secs(60), |time| time.get_ref().0),
            slot: network.slot.map_or(Duration::from_secs(6), |slot| slot.0),
            lines: has_lines.then_some(lines),
            sites: check_sites(self.sites, &groups)?,
            groups,
            rules,
            pin_reference: true,
            hardware,
            traffic,
            events: Vec::new(),
        };
        scenario.check_length().map_err(|cause| (duration_span, cause))?;
        let spans: Vec<_> = self.event.iter().map(|table| table.get_ref().kind.span()).collect();
        for table in self.event {
            scenario.events.push(table.into_inner().into_event(&scenario)?);
        }
        scenario.check_resizings().map_err(|(event, cause)| {
            let index = scenario.events.iter().position(|it| std::ptr::eq(it, event));
            (index.map_or(0..0, |index| spans[index].clone()), cause)
        })?;
        for (event, span) in scenario.events.iter().zip(spans) {
            let shards = scenario.shards_at(event.at);
            match event.kind {
                _ if traffic.bytes.is_some() && event.denies_brought_data() => {
                    return Err((span, super::LACK_BESIDE_BYTES.into()));
                }
                Kind::AddShards { .. } if shards > MAX_SHARDS => {
                    return Err((span, format!("a network has at most {MAX_SHARDS} shards")));
                }
                Kind::AddShards { .. } | Kind::Surge { .. } => {
                    scenario.check_length().map_err(|cause| (span.clone(), cause))?
                }
                Kind::RetireShards { .. } if scenario.retired_at(event.at) > shards => {
                    return Err((span, format!("there are only {shards} shards to retire")));
                }
                _ => {}
            }
            if let Kind::ChangeRules(_) = event.kind {
                check_scenario_rules(&scenario.rules_at(event.at))
                    .map_err(|cause| (span, cause))?;
            }
        }
        Ok(scenario)
    }
}

fn check_traffic(traffic: &Traffic, shards: u16) -> Result<(), String> {
    let data_rules = traffic.data_rules.unwrap_or_default();
    data_rules.validate().map_err(|error| error.to_string())?;
    match (traffic.hot_shards, traffic.hot_slot) {
        _ if traffic.bytes.is_some_and(|bytes| bytes.get() > data_rules.longest_bytes) => {
            Err(format!("`bytes` is over `data_rules.longest_bytes`, {}", data_rules.longest_bytes))
        }
        (1.., None) => Err("`hot_shards` needs `hot_slot`".into()),
        (hot, _) if hot > shards => Err(format!("{hot} shards are hot, and there are {shards}")),
        _ if traffic.idle_shards >= shards => Err("every shard is idle".into()),
        _ if traffic.fetched_shards.is_some() && traffic.fetch.is_none() => {
            Err("`fetched_shards` needs `fetch`".into())
        }
        _ => Ok(()),
    }
}

fn check_groups(
    groups: BTreeMap<String, Spanned<Group>>,
    validators: u16,
) -> Result<BTreeMap<String, Group>, Flaw> {
    let mut taken = 0;
    let check = |(name, group): (String, Spanned<Group>)| {
        taken += u32::from(group.get_ref().count);
        if name == EVERYONE {
            return Err((group.span(), format!("the group {EVERYONE:?} is built in")));
        }
        if group.get_ref().stake.is_some_and(|stake| !(1..=MAX_AMOUNT).contains(&stake)) {
            return Err((group.span(), "`stake` must be from 1 to 10^15".into()));
        }
        if taken > validators.into() {
            let cause = format!("groups are disjoint, and need {taken} of {validators} validators");
            return Err((group.span(), cause));
        }
        Ok((name, group.into_inner()))
    };
    groups.into_iter().map(check).collect()
}

fn check_sites(
    tables: BTreeMap<String, Spanned<Site>>,
    groups: &BTreeMap<String, Group>,
) -> Result<BTreeMap<String, Site>, Flaw> {
    let sites = tables.iter().map(|(name, site)| (name.clone(), site.get_ref().clone())).collect();
    for (name, table) in &tables {
        if name == EVERYONE || groups.contains_key(name) {
            return Err((table.span(), format!("{name:?} is the name of a group")));
        }
        check_round_trips(name, &sites).map_err(|cause| (table.span(), cause))?;
    }
    Ok(sites)
}

impl NetworkTable {
    fn rules(&self) -> Rules {
        let usual = Rules::default();
        Rules {
            validators: self.validators.unwrap_or(usual.validators),
            shards: self.shards.unwrap_or(usual.shards),
            backers: self.backers.unwrap_or(usual.backers),
            checkers: self.checkers.unwrap_or(usual.checkers),
            ..usual
        }
    }
}

fn check_amendment(table: Spanned<RulesTable>) -> Result<Amendment, Flaw> {
    let cause = "blocks and lies are planned by back_limit, check_limit and overrun, so a scenario cannot change those";
    table.get_ref().amendment().ok_or_else(|| (table.span(), cause.into()))
}

fn optional<T>(key: &mut Option<Spanned<T>>) -> Option<T> {
    key.take().map(Spanned::into_inner)
}

fn known_group(name: Spanned<String>, scenario: &Scenario) -> Result<String, Flaw> {
    let named = scenario.groups.keys().chain(scenario.sites.keys());
    let known: Vec<_> = named.map(String::as_str).chain([EVERYONE]).collect();
    if !known.contains(&name.get_ref().as_str()) {
        return Err((name.span(), format!("no such group; there are: {}", known.join(", "))));
    }
    Ok(name.into_inner())
}

fn other_side(
    from: Spanned<String>,
    group: Option<&str>,
    scenario: &Scenario,
) -> Result<String, Flaw> {
    let (span, from) = (from.span(), known_group(from, scenario)?);
    // Every site has members of every group.
    let is_site = |name: &str| scenario.sites.contains_key(name);
    let is_mixed = group.is_some_and(is_site) != is_site(&from);
    if from == EVERYONE || group == Some(EVERYONE) || group == Some(&from) || is_mixed {
        return Err((span, "`from` and `group` must have no validator in common".into()));
    }
    Ok(from)
}

fn check_claim(claim: Spanned<Period>, rules: &Rules) -> Result<Duration, Flaw> {
    let limit = Duration::from_micros(rules.back_limit_us);
    if claim.get_ref().0 > limit {
        return Err((
            claim.span(),
            format!("no vouch counts above back_limit, which is {limit:?}"),
        ));
    }
    Ok(claim.get_ref().0)
}

impl EventTable {
    fn into_event(mut self, scenario: &Scenario) -> Result<Event, Flaw> {
        let (at, kind) = (self.at.get_ref().0, self.take_kind(&scenario.rules)?);
        if at >= scenario.duration {
            return Err((self.at.span(), "`at` must be before the end of `duration`".into()));
        }
        if let Some(until) = self.until.as_ref().filter(|until| until.get_ref().0 <= at) {
            return Err((until.span(), "`until` must be after `at`".into()));
        }
        let is_for_all = kind.is_for_all();
        if let Some(until) = self.until.as_ref().filter(|_| kind.happens_once()) {
            return Err((until.span(), format!("a {} event happens once, at `at`", kind.name())));
        }
        let group = self.group.take_if(|_| !is_for_all);
        let group = group.map(|name| known_group(name, scenario)).transpose()?;
        if group.is_none() && !kind.makes_bad_blocks() && !is_for_all && kind != Kind::WithholdData
        {
            return Err((self.kind.span(), "this kind of event needs `group`".into()));
        }
        let from = self.from.take_if(|_| matches!(kind, Kind::Partition { .. }));
        let from = from.map(|from| other_side(from, group.as_deref(), scenario)).transpose()?;
        let data_for = self.data_for.take_if(|_| kind.makes_bad_blocks());
        let data_for = data_for.map(|name| known_group(name, scenario)).transpose()?;
        let unstaked = self.unstaked.take_if(|_| kind.is_lie()).is_some_and(Spanned::into_inner);
        let lanes = self.lanes.take_if(|_| matches!(kind, Kind::Crash { .. }));
        if let Some(lanes) = lanes.as_ref().filter(|_| self.until.is_none()) {
            return Err((lanes.span(), "`lanes` needs `until`, the time of the restart".into()));
        }
        let lanes = lanes.map(Spanned::into_inner);
        if let Some(span) = self.unused_key() {
            return Err((span, format!("a {} event does not take this key", kind.name())));
        }
        let until = self.until.map(|until| until.get_ref().0);
        Ok(Event { at, until, group, from, data_for, unstaked, lanes, kind })
    }

    fn take_kind(&mut self, rules: &Rules) -> Result<Kind, Flaw> {
        let needs = |key| (self.kind.span(), format!("this kind of event needs {key}"));
        let mut rate = || optional(&mut self.per_minute).map(|r| r.0).ok_or(needs("`per_minute`"));
        let mut factor = || optional(&mut self.factor).map(|f| f.0).ok_or(needs("`factor`"));
        Ok(match self.kind.get_ref() {
            KindName::SlowBlocks => Kind::SlowBlocks {
                per_minute: rate()?,
                work: optional(&mut self.work).ok_or(needs("`work`"))?.0,
                claim: self.claim.take().map(|claim| check_claim(claim, rules)).transpose()?,
                declares: optional(&mut self.declares).map(|time| time.0),
            },
            KindName::InvalidBlocks => Kind::InvalidBlocks { per_minute: rate()? },
            KindName::FalseTimeouts => Kind::FalseTimeouts {
                per_minute: rate()?,
                silent: optional(&mut self.silent).unwrap_or_default(),
            },
            KindName::FalseInvalid => Kind::FalseInvalid {
                per_minute: rate()?,
                silent: optional(&mut self.silent).unwrap_or_default(),
            },
            KindName::Surge => match factor()? {
                factor @ 1.0.. => Kind::Surge { factor },
                _ => return Err(needs("a `factor` of at least 1")),
            },
            KindName::CoverUp => Kind::CoverUp,
            KindName::RubberStamp => Kind::RubberStamp,
            KindName::Misreport => Kind::Misreport { factor: factor()? },
            KindName::CoScale => Kind::CoScale { factor: factor()? },
            KindName::Equivocate => Kind::Equivocate,
            KindName::Withhold => Kind::Withhold,
            KindName::FalseNoData => Kind::FalseNoData,
            KindName::DoubleSign => Kind::DoubleSign,
            KindName::Censor => Kind::Censor,
            KindName::HardwareChange => Kind::HardwareChange { factor: factor()? },
            KindName::BitFlips => {
                Kind::BitFlips { share: optional(&mut self.share).ok_or(needs("`share`"))?.0 }
            }
            KindName::WrongExecutor => Kind::WrongExecutor,
            KindName::NoData => Kind::NoData,
            KindName::WithholdData => Kind::WithholdData,
            KindName::Crash => Kind::Crash { disk: optional(&mut self.disk).unwrap_or_default() },
            KindName::Pause => Kind::Pause,
            KindName::ReplaceSlashed => Kind::ReplaceSlashed,
            KindName::RotateKeys => Kind::RotateKeys,
            KindName::AddSeats => Kind::AddSeats,
            KindName::VacateSeats => Kind::VacateSeats,
            KindName::RestartAtHandovers => Kind::RestartAtHandovers,
            KindName::AddShards => Kind::AddShards {
                shards: optional(&mut self.shards).ok_or(needs("`shards`"))?.get(),
            },
            KindName::RetireShards => Kind::RetireShards {
                shards: optional(&mut self.shards).ok_or(needs("`shards`"))?.get(),
            },
            KindName::ChangeStake => Kind::ChangeStake {
                amount: optional(&mut self.amount)
                    .filter(|amount| (1..=MAX_AMOUNT).contains(&amount.unsigned_abs()))
                    .ok_or(needs("`amount`, from 1 to 10^15 with either sign"))?,
            },
            KindName::ChangeRules => {
                Kind::ChangeRules(check_amendment(self.rules.take().ok_or(needs("`rules`"))?)?)
            }
            KindName::Partition => {
                Kind::Partition { one_way: optional(&mut self.one_way).unwrap_or_default() }
            }
            KindName::Lag => match (optional(&mut self.delay), optional(&mut self.loss)) {
                (None, None) => return Err(needs("`delay` or `loss`")),
                (delay, loss) => Kind::Lag {
                    delay: delay.map_or(Duration::ZERO, |delay| delay.0),
                    loss: loss.map_or(0.0, |loss| loss.0),
                },
            },
            KindName::ClockSkew => {
                Kind::ClockSkew { offset_s: optional(&mut self.offset).ok_or(needs("`offset`"))?.0 }
            }
        })
    }

    fn unused_key(&self) -> Option<Range<usize>> {
        let spans = [
            self.from.as_ref().map(Spanned::span),
            self.claim.as_ref().map(Spanned::span),
            self.declares.as_ref().map(Spanned::span),
            self.data_for.as_ref().map(Spanned::span),
            self.unstaked.as_ref().map(Spanned::span),
            self.silent.as_ref().map(Spanned::span),
            self.per_minute.as_ref().map(Spanned::span),
            self.work.as_ref().map(Spanned::span),
            self.factor.as_ref().map(Spanned::span),
            self.disk.as_ref().map(Spanned::span),
            self.lanes.as_ref().map(Spanned::span),
            self.one_way.as_ref().map(Spanned::span),
            self.delay.as_ref().map(Spanned::span),
            self.loss.as_ref().map(Spanned::span),
            self.share.as_ref().map(Spanned::span),
            self.offset.as_ref().map(Spanned::span),
            self.shards.as_ref().map(Spanned::span),
            self.amount.as_ref().map(Spanned::span),
            self.group.as_ref().map(Spanned::span),
            self.rules.as_ref().map(Spanned::span),
        ];
        spans.into_iter().flatten().next()
    }
}
