//! Chooses a scenario on the command line, and adjusts it.

use super::{BUILT_IN, BuiltIn, Scenario, Setting, setting::rewrite, values::parse_period};
use crate::{plan::Plan, tell};
use anyhow::{Context, anyhow};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};

#[derive(Clone, Debug, clap::Args)]
pub struct ScenarioArgs {
    /// A scenario file, or a name from `lattice scenarios`
    #[arg(default_value = "small")]
    pub scenario: PathBuf,
    /// Replace the scenario's seed
    #[arg(long)]
    pub seed: Option<u64>,
    /// Submit blocks for this long, such as 90s; later events are left out
    #[arg(long, value_parser = parse_period)]
    pub duration: Option<Duration>,
    /// Resize the network: groups keep their share, and no lane gets more routine work
    #[arg(long, value_parser = clap::value_parser!(u16).range(4..=2000))]
    pub validators: Option<u16>,
}

impl ScenarioArgs {
    pub fn plan(&self) -> anyhow::Result<Plan> {
        self.plan_with(None)
    }

    /// With a chain's own `blocks`, if there are any.
    pub fn plan_with(&self, blocks: Option<&Path>) -> anyhow::Result<Plan> {
        let mut scenario = self.load(&[])?;
        blocks.map_or(Ok(()), |file| scenario.supply(file))?;
        let plan = Plan::new(scenario);
        if let Some(shortfall) = plan.shortfall() {
            tell!("note: {shortfall}");
        }
        Ok(plan)
    }

    /// `settings` change the file, and the options then adjust what it gives.
    pub fn load(&self, settings: &[Setting]) -> anyhow::Result<Scenario> {
        let text = self.read()?;
        let mut scenario =
            Scenario::parse(&text).with_context(|| self.scenario.display().to_string())?;
        if !settings.is_empty() {
            let changed =
                || Scenario::parse(&rewrite(&text, settings)?).map_err(|it| anyhow!(it.cause));
            let names: Vec<String> = settings.iter().map(Setting::to_string).collect();
            scenario = changed().with_context(|| names.join(" "))?;
        }
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        if let Some(validators) = self.validators {
            scenario.resize(validators).with_context(|| format!("--validators {validators}"))?;
            let flaw = |(_, cause)| anyhow!("--validators {validators}: {cause}");
            scenario.check_resizings().map_err(flaw)?;
        }
        if let Some(duration) = self.duration {
            scenario.end_at(duration);
            scenario.check_length().map_err(|cause| anyhow!("--duration: {cause}"))?;
        }
        Ok(scenario)
    }

    fn read(&self) -> anyhow::Result<String> {
        let path = &self.scenario;
        if let Some(built_in) = path.to_str().and_then(BuiltIn::find).filter(|_| !path.is_file()) {
            return Ok(built_in.text.into());
        }
        crate::records::files::read_text(path).with_context(|| {
            let names = BUILT_IN.iter().map(|built_in| built_in.name).collect::<Vec<_>>();
            format!("a scenario is a file or one of {}", names.join(", "))
        })
    }
}

impl Scenario {
    /// Changes the duration, and cuts the events to fit.
    pub fn end_at(&mut self, duration: Duration) {
        self.events.retain(|event| event.at < duration);
        if duration < self.duration {
            for event in &mut self.events {
                event.until = event.until.map(|until| until.min(duration));
            }
        }
        self.duration = duration;
    }

    /// Changes the number of validators. A smaller network also gets fewer checkers and shards,
    /// since its lanes could not carry the routine work of the larger one.
    pub fn resize(&mut self, validators: u16) -> Result<(), lattice_protocol::RulesError> {
        let (before, rules) = (self.rules.clone(), &mut self.rules);
        let scale = |count: u64| count * u64::from(validators) / u64::from(before.validators);
        rules.validators = validators;
        if validators < before.validators {
            let most_seats = (validators / 5).max(1);
            rules.checkers = before.checkers.min(most_seats);
            rules.backers = before.backers.min(most_seats);
            let work = u64::from(before.shards) * u64::from(before.backers + before.checkers);
            let shards = scale(work) / u64::from(rules.backers + rules.checkers);
            rules.shards = shards.clamp(1, before.shards.into()) as u16;
            // Rounding down leaves a shard that is not idle.
            let idle = u32::from(self.traffic.idle_shards) * u32::from(rules.shards);
            self.traffic.idle_shards = (idle / u32::from(before.shards)) as u16;
        }
        for group in self.groups.values_mut() {
            group.count = (scale(group.count.into()) as u16).max(group.count.min(1));
        }
        if self.groups.values().map(|group| usize::from(group.count)).sum::<usize>()
            > validators.into()
        {
            return Err(lattice_protocol::RulesError(
                "there are too few validators for the groups",
            ));
        }
        rules.validate_v3()
    }
}
