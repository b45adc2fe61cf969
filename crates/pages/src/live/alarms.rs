//! A table of alarms.

use super::{Clock, block_link, shard_path};
use crate::view::headings;
use lattice_api::wire::{alarm_cause, word};
use lattice_ledger::AlarmRecord;
use maud::{Markup, html};

pub fn table<'a>(clock: &Clock, alarms: impl Iterator<Item = &'a AlarmRecord>) -> Markup {
    let mut alarms = alarms.peekable();
    html! {
        @if alarms.peek().is_none() { p.muted { "None." } } @else {
            table {
                (headings(&["Alarm", "Block", "Raised"]))
                tbody { @for alarm in alarms {
                    tr data-key=(alarm.sequence) {
                        td { span.badge.warn { (word(&alarm.kind)) } " " (alarm_cause(alarm.kind)) }
                        td {
                            @if let Some(at) = alarm.block { (block_link(at.shard, at.slot)) }
                            @if let Some(shard) = alarm.shard { a href=(shard_path(shard)) { "Shard " (shard) } }
                        }
                        td { (clock.ago(alarm.at_us)) }
                    }
                } }
            }
        }
    }
}
