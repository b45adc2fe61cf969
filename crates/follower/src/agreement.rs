//! How upstreams' answers to one submission combine.
//!
//! The first row that fits gives the answer.
//!
//! | One upstream | The other | The follower |
//! |---|---|---|
//! | 202 without a `hint` | Anything | The same, with `lacks_bytes` if either says so |
//! | 503 `busy` | Anything | 503 `busy` |
//! | 403, 404 `unknown-block`, 409 or 422 | The same `code` | That refusal |
//! | Such a refusal | Anything else, or nothing | 503 `catching-up` |
//! | 200, or a `hint` | The same, another error, or nothing | That as its `hint` |
//! | `counted` | `repeat`, not `conflicting` | The `hint` is `repeat` |
//! | `late` | `repeat`, not `conflicting`, or an `uncertain` `late` | The `hint` is an `uncertain` `late` |
//! | Anything | Anything | 503 `catching-up` |

use crate::upstream::Failure;
use lattice_api::wire::{ErrorBody, ErrorCode, Hint, Outcome, WaitsFor};
use serde::Deserialize;

/// What receipts of all kinds have in common. The follower knows the rest itself.
#[derive(Clone, Copy, Debug, Deserialize)]
pub struct Reply {
    #[serde(flatten)]
    own: Hint,
    hint: Option<Hint>,
    pub waits_for: Option<WaitsFor>,
    #[serde(default)]
    pub lacks_bytes: bool,
}

impl Reply {
    /// A validator's last word, which an upstream that is a follower has as its hint.
    pub fn word(&self) -> Option<Hint> {
        Some(self.hint.unwrap_or(self.own)).filter(|it| it.status != Outcome::Pending)
    }

    pub fn without_word(self) -> Self {
        let pending = Hint { status: Outcome::Pending, conflicting: false, uncertain: false };
        self.word().map_or(self, |_| pending.into())
    }
}

impl From<Hint> for Reply {
    fn from(own: Hint) -> Self {
        Self { own, hint: None, waits_for: None, lacks_bytes: false }
    }
}

fn repeated(word: Hint) -> Hint {
    let status = if word.status == Outcome::Counted { Outcome::Repeat } else { word.status };
    Hint { status, ..word }
}

pub fn unanswered<T>(answers: &[Result<T, Failure>]) -> ErrorBody {
    let failures = answers.iter().filter_map(|it| it.as_ref().err());
    let causes = String::from_iter(failures.map(|it| format!(". Of one, {it}")));
    ErrorCode::CatchingUp.because(format!(
        "this follower's upstreams give different answers, or none; send it again{causes}"
    ))
}

/// Other failures are about the upstream, which may have taken the request all the same.
pub fn refusal<T>(answer: &Result<T, Failure>) -> Option<&ErrorBody> {
    use ErrorCode::{BadSignature, Busy, Refused, SlotTaken, TooLarge, UnknownBlock};
    let Err(Failure::Refused(it)) = answer else { return None };
    matches!(it.code, BadSignature | Busy | Refused | SlotTaken | TooLarge | UnknownBlock)
        .then_some(it)
}

/// The error that every upstream gave.
pub fn unanimous<T>(answers: &[Result<T, Failure>], code: ErrorCode) -> Option<ErrorBody> {
    let each = answers.iter().map(|answer| match answer {
        Err(Failure::Refused(it)) if it.code == code => Some(it.clone()),
        _ => None,
    });
    each.reduce(Option::and)?
}

/// There is an answer for each upstream that was asked.
pub fn agreed(answers: &[Result<Reply, Failure>]) -> Result<Reply, ErrorBody> {
    let unanswered = || unanswered(answers);
    let words = Vec::from_iter(answers.iter().flatten().filter_map(Reply::word));
    let refusals = Vec::from_iter(answers.iter().filter_map(refusal));
    if let Some(&pending) = answers.iter().flatten().find(|it| it.word().is_none()) {
        let lacks_bytes = answers.iter().flatten().any(|it| it.lacks_bytes);
        return Ok(Reply { lacks_bytes, ..pending });
    }
    if let Some(&busy) = refusals.iter().find(|it| it.code == ErrorCode::Busy) {
        return Err(busy.clone());
    }
    if let Some(first) = refusals.first() {
        return Err(unanimous(answers, first.code).unwrap_or_else(unanswered));
    }
    match words.first() {
        Some(first) if words.iter().all(|it| it == first) => Ok((*first).into()),
        // The one that says `counted` had yet to see the height that has it.
        Some(first) if words.iter().all(|it| repeated(*it) == repeated(*first)) => {
            Ok(repeated(*first).into())
        }
        // Both agree that the block has ended, and not every node knows which reports had counted.
        _ if words.iter().all(|it| !it.conflicting && it.status != Outcome::Counted) => {
            let late = words.into_iter().find(|it| it.status == Outcome::Late);
            late.map(|it| Hint { uncertain: true, ..it }.into()).ok_or_else(unanswered)
        }
        _ => Err(unanswered()),
    }
}

#[test]
fn every_pair_of_answers_combines_as_the_manual_says() {
    use {ErrorCode::*, Outcome::*};
    // The first of each row names both the row and a column.
    let table = [
        "C CR???PB????CCCCCCC",
        "R RR?UUPB????RRRRRRR",
        "X ??X??PB????XXXXXXX",
        "L ?U?LUPB????LLLLLLL",
        "U ?U?UUPB????UUUUUUU",
        "P PPPPPPPPPPPPPPPPPP",
        "B BBBBBPBBBBBBBBBBBB",
        "s ?????PBs??????????",
        "u ?????PB?u?????????",
        "t ?????PB??t????????",
        "r ?????PB???r???????",
        "? CRXLUPB???????????",
        "l CRXLUPB???????????",
        "i CRXLUPB???????????",
        "f CRXLUPB???????????",
        "n CRXLUPB???????????",
        "g CRXLUPB???????????",
        "- CRXLUPB???????????",
    ];
    let word = |status, conflicting| Ok(Hint { status, conflicting, uncertain: false }.into());
    let error = |code: ErrorCode| Err(Failure::Refused(code.because("")));
    let answer = |letter| match letter {
        b'C' => word(Counted, false),
        b'R' => word(Repeat, false),
        b'X' => word(Repeat, true),
        b'L' => word(Late, false),
        b'U' => Ok(Hint { status: Late, conflicting: false, uncertain: true }.into()),
        b'P' => word(Pending, false),
        b'B' => error(Busy),
        b's' => error(BadSignature),
        b'u' => error(UnknownBlock),
        b't' => error(SlotTaken),
        b'r' => error(Refused),
        b'?' => error(CatchingUp),
        b'l' => error(RateLimited),
        b'i' => error(Internal),
        b'f' => error(Forked),
        b'n' => error(NotFound),
        b'g' => Err(Failure::Garbled),
        _ => Err(Failure::Silent(String::new())),
    };
    let rows = table.map(str::as_bytes);
    for row in rows {
        for (column, &expected) in rows.iter().zip(&row[2..]) {
            let got = agreed(&[answer(row[0]), answer(column[0])]);
            let got = got.or_else(|it| error(it.code));
            let pair = [row[0], column[0]].map(char::from);
            assert_eq!(format!("{got:?}"), format!("{:?}", answer(expected)), "{pair:?}");
        }
    }
}
