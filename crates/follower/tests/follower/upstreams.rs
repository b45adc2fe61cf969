//! Upstreams that lie, lag, hang and recover.

use crate::{
    mock::{SEED, STAKES},
    rig::{Running, Validator, genesis, in_turn, listen, until, verdict, verdicts},
};
use axum::{Router, body::Body, http::Uri};
use futures::{StreamExt, TryStreamExt, future::join_all, stream};
use lattice_api::{
    Source,
    client::{FIRST_EVENT_ID, once_sure},
    following::{Stretch, UpstreamState::*},
    wire::{ErrorCode, Event, Status},
};
use lattice_protocol::{
    Change, Decision, Extension, SNAPSHOT_HEIGHTS, Secret, StakeProof, Verdict,
};
use std::{convert::Infallible, sync::Arc, time::Duration};
use tokio::sync::Mutex;

fn page(stretch: &mut Stretch) -> &mut Vec<Verdict> {
    &mut stretch.page.as_mut().unwrap().verdicts
}

#[tokio::test]
async fn nothing_of_a_false_answer_is_served_and_the_liar_is_heard_again_once_it_stops() {
    let lies: [fn(&mut Stretch); 12] = [
        |it| page(it)[3].decision = Decision::Reject,
        |it| page(it)[9].decision = Decision::Reject,
        |it| drop(page(it).remove(0)),
        |it| drop(page(it).remove(5)),
        |it| drop(page(it).pop()),
        |it| page(it).swap(1, 2),
        |it| page(it).clear(),
        |it| it.page = None,
        |it| it.finality.as_mut().unwrap().header.time_us += 1,
        |it| it.handovers.clear(),
        |it| it.handovers[0].changes.clear(),
        |it| (it.finality, it.handovers) = <_>::default(),
    ];
    async fn tell((number, lie): (usize, fn(&mut Stretch))) {
        let liar = Validator::with(&genesis(), &verdicts(0..10)).await;
        liar.rotate(0);
        liar.conduct.lock().lie = Some(lie);
        let follower = Running::behind(&[&liar.url]).await;
        until(|| follower.state(0) != Down).await;
        let status = follower.status();
        assert_eq!((follower.state(0), status.height, status.era), (Lying, 0, 0), "lie {number}");
        assert_eq!(
            follower.client.verdict(0, 0).await.unwrap_err().code(),
            Some(ErrorCode::CatchingUp)
        );
        liar.conduct.lock().lie = None;
        until(|| follower.is_ready_with(10)).await;
        assert_eq!(follower.served(&genesis()).await, verdicts(0..10));
    }
    join_all(lies.into_iter().enumerate().map(tell)).await;
}

#[tokio::test]
async fn a_stream_goes_on_while_each_upstream_hangs_in_turn() {
    let first = Validator::with(&genesis(), &verdicts(0..8)).await;
    let upstreams = [Validator::of(&first).await, Validator::of(&first).await];
    let follower = Running::behind(&[&upstreams[0].url, &upstreams[1].url]).await;
    first.run_until(|| follower.is_ready_with(8)).await;
    let events = follower.client.events_of(Some(1), Some(FIRST_EVENT_ID)).await.unwrap();
    let events = tokio::spawn(events.take(6).map_ok(|(_, event)| event).try_collect::<Vec<_>>());
    for (index, upstream) in upstreams.iter().enumerate() {
        upstream.conduct.lock().hangs = true;
        first.run_until(|| follower.state(index) == Down).await;
        let count = first.archive.len() + 8;
        first.grow(&verdicts(count - 8..count));
        first.rotate(index as u16);
        until(|| follower.is_ready_with(count)).await;
        upstream.conduct.lock().hangs = false;
        first.run_until(|| follower.state(index) == Current).await;
    }
    let expected = (1..24).step_by(4).map(|sequence| Event::Verdict((&verdict(sequence)).into()));
    assert_eq!(events.await.unwrap().unwrap(), Vec::from_iter(expected));
}

#[tokio::test]
async fn it_denies_a_verdict_only_on_a_height_that_came_after_the_question() {
    let validator = Validator::with(&genesis(), &verdicts(0..4)).await;
    let follower = Running::behind(&[&validator.url]).await;
    validator.run_until(|| follower.is_ready_with(4)).await;
    let client = follower.client.clone();
    let denial = tokio::spawn(async move { client.verdict(0, 1).await });
    validator.run_until(|| denial.is_finished()).await;
    assert_eq!(denial.await.unwrap().unwrap(), None);

    validator.conduct.lock().hangs = true;
    validator
        .run_until(|| validator.latest().header().height > follower.status().height + 20)
        .await;
    validator.grow(&verdicts(4..8));
    assert_eq!(
        follower.client.verdict(0, 1).await.unwrap_err().code(),
        Some(ErrorCode::CatchingUp)
    );
    assert_eq!(
        follower.client.validators().await.unwrap_err().code(),
        Some(ErrorCode::ValidatorsOnly)
    );
}

#[tokio::test]
async fn a_history_of_many_pages_and_eras_passes_along_a_line_of_followers() {
    let bulky = |sequence| Verdict { extension: Extension(vec![7; 100_000]), ..verdict(sequence) };
    let validator = Validator::with(&genesis(), &Vec::from_iter((0..30).map(bulky))).await;
    (0..900).for_each(|newcomer| validator.rotate(newcomer));
    validator.grow(&Vec::from_iter((30..50).map(bulky)));
    assert!(
        validator
            .latest()
            .testimony(0, lattice_api::limits::PAGE_BYTES)
            .unwrap()
            .finality
            .is_none()
    );
    let near = Running::behind(&[&validator.url, &Validator::of(&validator).await.url]).await;
    let far = Running::behind(&[near.client.url()]).await;
    validator.run_until(|| far.is_ready_with(50)).await;
    assert!(far.served(&genesis()).await.into_iter().eq((0..50).map(bulky)));
    assert!(near.status().upstreams.iter().all(|upstream| upstream.lies == 0));
}

#[tokio::test]
async fn a_validator_that_is_behind_is_shown_the_newest_proof() {
    let [ahead, behind] = [
        Validator::with(&genesis(), &verdicts(0..4)).await,
        Validator::with(&genesis(), &verdicts(0..4)).await,
    ];
    ahead.rotate(0);
    ahead.grow(&verdicts(4..8));
    let follower = Running::behind(&[&ahead.url, &behind.url]).await;
    until(|| !behind.conduct.lock().testimonies.is_empty()).await;
    let shown = behind.conduct.lock().testimonies.remove(0);
    assert_eq!((shown.handovers.len(), shown.finality.as_ref()), (1, ahead.latest().finality()));
    assert_eq!((follower.state(1), follower.status().fork), (Lagging, None));
    assert!(ahead.conduct.lock().testimonies.is_empty());
}

#[tokio::test]
async fn an_upstream_that_serves_only_the_history_holds_nothing_up_for_long() {
    let mute = Validator::with(&genesis(), &[]).await;
    mute.conduct.lock().serves_only_history = true;
    (0..SNAPSHOT_HEIGHTS).for_each(|_| mute.grow(&[]));
    let others = [Validator::of(&mute).await, Validator::of(&mute).await];
    let follower = Running::behind(&[&mute.url, &others[0].url, &others[1].url]).await;
    mute.run_until(|| follower.is_ready_with(0)).await;
    let asking = async {
        assert_eq!(follower.client.read::<StakeProof>("/v1/stakes").await.unwrap().stakes, STAKES);
        let mut slow = 0;
        for _ in 0..12 {
            let asked = std::time::Instant::now();
            follower.client.read::<Status>("/v1/status?current=true").await.unwrap();
            slow += usize::from(asked.elapsed().as_secs() >= 5);
        }
        assert!(slow <= 1, "{slow} requests waited for it");
    };
    tokio::select! {
        () = asking => {}
        () = mute.run_until(|| false) => {}
    }
}

#[tokio::test]
async fn it_follows_a_network_that_grows_and_shrinks() {
    let validator = Validator::with(&genesis(), &verdicts(0..4)).await;
    let early = Running::behind(&[&validator.url]).await;
    let secret = |seat| Secret::test_validator(SEED, seat);
    let add = |seat| Change::AddSeat {
        validator: seat,
        identity: secret(seat).identity(),
        address: "new:1".into(),
    };
    validator.end_era(vec![add(4), add(5)], |keys| keys.extend([4, 5].map(secret)));
    validator.grow(&verdicts(4..8));
    validator.run_until(|| early.is_ready_with(8)).await;
    validator.end_era([0, 1].map(|validator| Change::VacateSeat { validator }).into(), |_| {});
    validator.grow(&verdicts(8..12));
    let late = Running::behind(&[early.client.url()]).await;
    validator.run_until(|| late.is_ready_with(12)).await;
    assert_eq!((late.status().era, late.status().rules.validators), (2, 4));
    assert_eq!(late.served(&genesis()).await, verdicts(0..12));
}

#[tokio::test]
async fn it_denies_nothing_while_its_heights_keep_arriving_late() {
    let validator = Validator::with(&genesis(), &verdicts(0..4)).await;
    let past = Validator::with(&genesis(), &verdicts(0..4)).await;
    validator.conduct.lock().delayed = Some(past.url.clone());
    let near = Running::behind(&[&validator.url]).await;
    let far = Running::behind(&[near.client.url()]).await;
    until(|| near.is_ready_with(4) && far.is_ready_with(4)).await;
    (0..300).for_each(|_| validator.grow(&[]));
    validator.grow(&verdicts(4..8));
    let questions = [(&near, 0), (&near, 9), (&far, 0), (&far, 9)];
    let answers = tokio::select! {
        answers = join_all(questions.map(|(it, shard)| it.client.verdict(shard, 1))) => answers,
        () = past.run_until(|| false) => unreachable!(),
    };
    for answer in answers {
        assert_eq!(answer.unwrap_err().code(), Some(ErrorCode::CatchingUp));
    }
}

#[tokio::test]
async fn behind_a_proxy_the_polls_get_past_a_laggard_and_the_proofs_reach_it() {
    let [ahead, behind] =
        [Validator::with(&genesis(), &[]).await, Validator::with(&genesis(), &[]).await];
    ahead.grow(&[]);
    let follower = Running::behind(&[&in_turn([&ahead, &behind]).await]).await;
    for count in 1..=6 {
        until(|| follower.state(0) == Lagging).await;
        behind.conduct.lock().polls = 0;
        ahead.grow(&verdicts(count - 1..count));
        until(|| {
            assert!(behind.conduct.lock().polls < 8, "the polls keep going to the laggard");
            follower.status().verdict_count == count
        })
        .await;
    }
    until(|| !behind.conduct.lock().testimonies.is_empty()).await;
}

/// A follower's error, if its two upstreams take so many seconds to name these heights.
async fn beside_claims(claims: [(u64, Option<u64>); 2], path: &'static str) -> Option<ErrorCode> {
    let first = Validator::with(&genesis(), &[]).await;
    let second = Validator::of(&first).await;
    let follower = Running::behind(&[&first.url, &second.url]).await;
    let are_current = || [0, 1].map(|it| follower.state(it)) == [Current; 2];
    first.run_until(|| follower.is_ready_with(0) && are_current()).await;
    for (upstream, (seconds, height)) in [&first, &second].into_iter().zip(claims) {
        upstream.conduct.lock().claims = Some((Duration::from_secs(seconds), height));
    }
    let client = follower.client.clone();
    let answer = tokio::spawn(async move { client.read::<Status>(path).await });
    first.run_until(|| answer.is_finished()).await;
    answer.await.unwrap().err().map(|error| error.code().unwrap())
}

#[tokio::test]
async fn a_verdict_is_denied_beside_an_upstream_that_hears_its_peers_but_cannot_ask_them() {
    let said = beside_claims([(0, Some(1)), (5, None)], "/v1/verdicts/0/1").await;
    assert_eq!(said, Some(ErrorCode::NotFinal));
}

#[tokio::test]
async fn a_height_that_no_one_has_does_not_cut_off_a_slow_upstream() {
    let claims = [(0, Some(u64::MAX)), (3, Some(1))];
    assert_eq!(beside_claims(claims, "/v1/status?current=true").await, None);
}

/// A page alone takes 15 s on this line, and each of three copies 45 s.
#[tokio::test]
async fn upstreams_that_share_a_thin_line_do_not_starve_each_other() {
    let validator = Validator::with(&genesis(), &verdicts(0..200)).await;
    let http = reqwest::Client::builder().no_proxy().build().unwrap();
    let whole = http.get(format!("{}/v1/history", validator.url)).send().await.unwrap();
    let packet = whole.bytes().await.unwrap().len() / 150;
    let (url, line) = (validator.url.clone(), Arc::new(Mutex::new(())));
    let pass = async move |uri: Uri| {
        let answer = http.get(format!("{url}{uri}")).send().await.unwrap().bytes().await.unwrap();
        let packets = stream::iter(Vec::from_iter(answer.chunks(packet).map(Vec::from)));
        Body::from_stream(packets.zip(stream::repeat(line)).then(async |(packet, line)| {
            let _turn = line.lock().await;
            tokio::time::sleep(Duration::from_millis(100)).await;
            Ok::<_, Infallible>(packet)
        }))
    };
    let (listener, thin) = listen().await;
    tokio::spawn(lattice_api::serve(listener, Router::new().fallback(pass)));
    let follower = Running::behind(&[&*thin; 3]).await;
    until(|| follower.status().verdict_count == 200).await;
}

/// The middle follower has a validator that cannot ask its peers, and a follower of a sound one.
#[tokio::test]
async fn a_follower_behind_one_with_a_mute_validator_is_sure_too() {
    let sound = Validator::with(&genesis(), &[]).await;
    let mute = Validator::of(&sound).await;
    let beside = Running::behind(&[&sound.url]).await;
    let middle = Running::behind(&[&mute.url, beside.client.url()]).await;
    let last = Running::behind(&[middle.client.url()]).await;
    let are_current = || [0, 1].map(|it| middle.state(it)) == [Current; 2];
    sound.run_until(|| last.is_ready_with(0) && are_current()).await;
    mute.conduct.lock().claims = Some((Duration::from_secs(5), None));
    for (follower, flaw) in
        [(middle, "it is unsure"), (last, "the question goes unanswered")].each_ref()
    {
        let client = follower.client.clone();
        let answer = tokio::spawn(async move { once_sure(|| client.current_status()).await });
        sound.run_until(|| answer.is_finished()).await;
        assert!(answer.await.unwrap().is_ok(), "{flaw}");
    }
}

#[tokio::test]
async fn no_question_goes_on_circling_among_followers_whose_only_validator_is_mute() {
    let mute = Validator::with(&genesis(), &[]).await;
    let places = [listen().await, listen().await, listen().await];
    let urls = places.each_ref().map(|(_, url)| url.clone());
    let mesh = places.map(|place| {
        let others = urls.iter().filter(|url| **url != place.1).map(String::as_str);
        let upstreams = Vec::from_iter(others.chain([&*mute.url]));
        Running::at(place, &genesis(), &<_>::default(), &upstreams)
    });
    let is_set = |it: &Running| it.is_ready_with(0) && (0..3).all(|nth| it.state(nth) == Current);
    mute.run_until(|| mesh.iter().all(is_set)).await;
    mute.conduct.lock().claims = Some((Duration::ZERO, None));
    assert!(mesh[0].client.current_status().await.is_err());
    let mut last = (mute.conduct.lock().statuses, std::time::Instant::now());
    mute.run_until(|| {
        let statuses = mute.conduct.lock().statuses;
        assert!(statuses < 100, "the question circles");
        if statuses > last.0 {
            last = (statuses, std::time::Instant::now());
        }
        last.1.elapsed().as_secs() >= 2
    })
    .await;
}
