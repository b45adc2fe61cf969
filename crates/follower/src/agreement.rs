//! How upstreams' answers to one submission combine (`docs/followers.md` has the table).

use crate::upstream::Failure;
use lattice_api::wire::{ErrorBody, ErrorCode, Outcome};
use serde::Deserialize;

/// What receipts of all kinds have in common. The follower knows the rest itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Word {
    pub status: Outcome,
    #[serde(default)]
    pub conflicting: bool,
    #[serde(default)]
    pub uncertain: bool,
}

impl Word {
    fn repeated(self) -> Self {
        let status = if self.status == Outcome::Counted { Outcome::Repeat } else { self.status };
        Self { status, ..self }
    }
}

pub fn unanswered() -> ErrorBody {
    ErrorCode::CatchingUp
        .because("this follower's upstreams give different answers, or none; send it again")
}

/// Other failures are about the upstream, which may have taken the request all the same.
pub fn refusal<T>(answer: &Result<T, Failure>) -> Option<&ErrorBody> {
    use ErrorCode::{BadSignature, Busy, Refused, SlotTaken, UnknownBlock};
    let Err(Failure::Refused(it)) = answer else { return None };
    matches!(it.code, BadSignature | Busy | Refused | SlotTaken | UnknownBlock).then_some(it)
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
pub fn agreed(answers: &[Result<Word, Failure>]) -> Result<Word, ErrorBody> {
    let words = Vec::from_iter(answers.iter().flatten().copied());
    let refusals = Vec::from_iter(answers.iter().filter_map(refusal));
    if let Some(&pending) = words.iter().find(|it| it.status == Outcome::Pending) {
        return Ok(pending);
    }
    if let Some(&busy) = refusals.iter().find(|it| it.code == ErrorCode::Busy) {
        return Err(busy.clone());
    }
    if let Some(first) = refusals.first() {
        return Err(unanimous(answers, first.code).unwrap_or_else(unanswered));
    }
    match words.first() {
        Some(first) if words.iter().all(|it| it == first) => Ok(*first),
        // The one that says `counted` had yet to see the height that has it.
        Some(first) if words.iter().all(|it| it.repeated() == first.repeated()) => {
            Ok(first.repeated())
        }
        // Both agree that the block has ended, and not every node knows which reports had counted.
        _ if words.iter().all(|it| !it.conflicting && it.status != Outcome::Counted) => {
            let late = words.into_iter().find(|it| it.status == Outcome::Late);
            late.map(|it| Word { uncertain: true, ..it }).ok_or_else(unanswered)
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
    let word = |status, conflicting| Ok(Word { status, conflicting, uncertain: false });
    let error = |code: ErrorCode| Err(Failure::Refused(code.because("")));
    let answer = |letter| match letter {
        b'C' => word(Counted, false),
        b'R' => word(Repeat, false),
        b'X' => word(Repeat, true),
        b'L' => word(Late, false),
        b'U' => Ok(Word { status: Late, conflicting: false, uncertain: true }),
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
