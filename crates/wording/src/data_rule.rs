//! A rule for blocks' data, as a command line gives it.

use crate::parse_period;
use bytesize::ByteSize;
use lattice_protocol::DataRules;
use std::str::FromStr;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataRule {
    LongestBytes(u32),
    KeptSeconds(u32),
    BytesPerSecond(u32),
}

impl FromStr for DataRule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let size = |value: &str| {
            let bytes = value.parse::<ByteSize>().ok().and_then(|it| it.0.try_into().ok());
            bytes.ok_or(format!("{value:?} is not a size under 4 GiB, such as 8MiB"))
        };
        match text.split_once('=') {
            Some(("longest_data", value)) => size(value).map(Self::LongestBytes),
            Some(("data_quota", value)) => {
                size(value.trim_end_matches("/s")).map(Self::BytesPerSecond)
            }
            Some(("data_kept", value)) => {
                let time = parse_period(value).map_err(|cause| cause.to_string())?;
                let seconds = time.as_secs().try_into().ok().filter(|_| time.subsec_nanos() == 0);
                seconds
                    .map(Self::KeptSeconds)
                    .ok_or(format!("{value:?} is not a time in whole seconds"))
            }
            _ => Err("it must be like longest_data=8MiB, data_kept=1h or data_quota=4MiB/s".into()),
        }
    }
}

impl DataRule {
    /// `None` if there is no wish.
    pub fn amend(wishes: &[Self], rules: DataRules) -> Option<DataRules> {
        let amend = |rules, wish: &Self| match *wish {
            Self::LongestBytes(longest_bytes) => DataRules { longest_bytes, ..rules },
            Self::KeptSeconds(kept_s) => DataRules { kept_s, ..rules },
            Self::BytesPerSecond(bytes_per_s) => DataRules { bytes_per_s, ..rules },
        };
        (!wishes.is_empty()).then(|| wishes.iter().fold(rules, amend))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_and_times_are_read_as_people_write_them() {
        let wishes = ["longest_data=2MB", "data_kept=25h", "data_quota=10MiB/s"];
        let amended = DataRule::amend(&wishes.map(|it| it.parse().unwrap()), DataRules::default());
        let meant = DataRules { longest_bytes: 2_000_000, kept_s: 90_000, bytes_per_s: 10 << 20 };
        assert_eq!(amended, Some(meant));
        for wrong in ["depth=3s", "longest_data=4GiB", "data_kept=500ms", "data_quota"] {
            assert!(wrong.parse::<DataRule>().is_err(), "{wrong}");
        }
    }
}
