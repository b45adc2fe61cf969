//! One answer of `/metrics`, on a validator or a follower.

use super::{register, seconds};
use crate::wire::ShardEntry;
use axum::{
    http::header::CONTENT_TYPE,
    response::{IntoResponse, Response},
};
use prometheus::{
    CounterVec, GaugeVec, Opts, Registry, TextEncoder,
    proto::{Gauge, LabelPair, Metric, MetricFamily, MetricType},
};

/// Name, help and value. A name that ends in `_total` is a counter's, and no value leaves it out.
pub type Reading = (&'static str, &'static str, Option<f64>);
type ShardReading = (&'static str, &'static str, fn(&ShardEntry) -> Option<f64>);

#[rustfmt::skip]
const OF_A_SHARD: [ShardReading; 6] = [
    ("lattice_shard_median_wait_seconds", "The median log time from logging to verdict, of the shard's last 12 verdicts.", |it| it.median_wait_us.map(seconds)),
    ("lattice_shard_longest_wait_seconds", "The longest of those waits.", |it| it.longest_wait_us.map(seconds)),
    ("lattice_shard_recent_rejections", "The rejections among those verdicts.", |it| Some(it.recent_rejections as f64)),
    ("lattice_shard_open_blocks", "The shard's blocks without a verdict.", |it| Some(it.state?.open_blocks as f64)),
    ("lattice_shard_open_wait_seconds", "The log time for which the oldest of them has waited, or 0.", |it| Some(seconds(it.state?.open_wait_us.unwrap_or(0)))),
    ("lattice_shard_recent_alarms", "Those of the last 256 alarms that name the shard or one of its blocks.", |it| Some(it.state?.recent_alarms as f64)),
];

pub struct Scrape {
    registry: Registry,
    pub(super) families: Vec<MetricFamily>,
}

impl Scrape {
    pub fn of(readings: impl IntoIterator<Item = Reading>) -> Self {
        let (scrape, none) = (Self { registry: Registry::new(), families: Vec::new() }, &[""; 0]);
        for (name, help, value) in readings {
            match value {
                Some(value) if name.ends_with("_total") => {
                    scrape.counters(name, help, none).with_label_values(none).inc_by(value);
                }
                Some(value) => scrape.gauges(name, help, none).with_label_values(none).set(value),
                None => {}
            }
        }
        scrape
    }

    pub fn gauges(&self, name: &str, help: &str, labels: &[&str]) -> GaugeVec {
        register(&self.registry, GaugeVec::new(Opts::new(name, help), labels))
    }

    pub fn counters(&self, name: &str, help: &str, labels: &[&str]) -> CounterVec {
        register(&self.registry, CounterVec::new(Opts::new(name, help), labels))
    }

    /// A retired shard is left out once its blocks are done, so that no alert on it lasts for ever.
    /// These thousands of series bypass the registry, which would hash and sort each.
    pub fn with_shards(mut self, shards: &[ShardEntry]) -> Self {
        let is_listed =
            |it: &&ShardEntry| it.state.is_none_or(|it| !it.retired || it.open_blocks > 0);
        for (name, help, value) in OF_A_SHARD {
            let series =
                shards.iter().filter(is_listed).filter_map(|it| Some(series(it.shard, value(it)?)));
            let mut family = MetricFamily::default();
            family.set_name(name.into());
            family.set_help(help.into());
            family.set_field_type(MetricType::GAUGE);
            family.set_metric(series.collect());
            self.families.extend(Some(family).filter(|it| !it.get_metric().is_empty()));
        }
        self
    }
}

fn series(shard: u16, value: f64) -> Metric {
    let (mut label, mut gauge) = (LabelPair::default(), Gauge::default());
    label.set_name("shard".into());
    label.set_value(shard.to_string());
    gauge.set_value(value);
    let mut metric = Metric::from_label(vec![label]);
    metric.set_gauge(gauge);
    metric
}

impl IntoResponse for Scrape {
    fn into_response(mut self) -> Response {
        self.families.splice(..0, self.registry.gather());
        let text = TextEncoder::new().encode_to_string(&self.families).expect("none is empty");
        ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text).into_response()
    }
}
