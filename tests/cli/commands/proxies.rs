//! A proxy that gives its requests in turn to a node that is up to date and to one that is not.

use super::*;

/// The first request goes to the node that is up to date if `phase` is 0.
fn in_turn(phase: u64, laggard: impl Fn(&str) -> Answer + Send + 'static) -> String {
    let turn = Cell::new(phase);
    node(move |path, _| {
        let is_laggard = turn.replace(turn.get() + 1) % 2 == 1;
        match path {
            _ if is_laggard => Some(laggard(path)),
            _ if is_current(path) && path != CURRENT => Some((200, account("final"))),
            CURRENT => {
                let mut status = usual(CURRENT).1;
                status["height"] = stakes()["finality"]["header"]["height"].take();
                Some((200, status))
            }
            _ if path.starts_with("/v1/verdicts/") => {
                Some((200, vectors()["verdict_of_era_2"].take()))
            }
            _ => old_state(path),
        }
    })
}

fn missed_the_handovers(path: &str) -> Answer {
    match path {
        _ if is_current(path) => refusal(503, "catching-up"),
        _ if path == "/v1/stakes" || path.starts_with("/v1/verdicts/") => refusal(404, "not-final"),
        _ => usual(path),
    }
}

fn has_old_stakes(path: &str) -> Answer {
    let mut old = stakes();
    old["finality"]["header"]["height"] = 1.into();
    if path == "/v1/stakes" { (200, old) } else { missed_the_handovers(path) }
}

#[test]
fn proofs_are_fetched_whatever_is_wrong_with_every_other_node() {
    let verdict = vectors()["verdict_of_era_2"].take();
    let verify = format!("verify {}/{}", verdict["shard"], verdict["slot"]);
    let laggards: [fn(&str) -> Answer; 4] = [
        missed_the_handovers,
        has_old_stakes,
        |_| refusal(503, "catching-up"),
        |_| (502, Value::Null),
    ];
    for (laggard, phase) in laggards.into_iter().flat_map(|it| [(it, 0), (it, 1)]) {
        for command in [&verify, "verify --stakes"] {
            folder().says(&format!("{command} {}", in_turn(phase, laggard)), 0, "(final: ");
        }
        folder().says(&format!("explain 0/1 {}", in_turn(phase, laggard)), 0, "final");
    }
}

/// `submit` repeats this call until it succeeds, and so would stay in step with the proxy.
#[tokio::test]
async fn a_client_keeps_a_proof_while_it_asks_again_for_the_handovers() {
    let client = Client::new(&in_turn(0, missed_the_handovers).replace("--node ", "http://"));
    assert_eq!(client.verdict(0, 1).await.unwrap().unwrap().proof.handovers.len(), 2);
}

#[test]
fn stakes_are_called_unproved_only_before_the_first_snapshot() {
    for (height, said) in [(63, "have not been yet"), (64, "lags")] {
        let node = node(move |path, _| match path {
            CURRENT => Some((200, json!(Status { height, ..Status::default() }))),
            _ => Some(missed_the_handovers(path)),
        });
        folder().says(&format!("verify --stakes {node}"), 3, said);
    }
}

#[test]
fn a_command_that_runs_out_of_time_says_what_the_node_waits_for() {
    let waiting = node(|path, _| match path {
        "/health" => Some((503, json!({"status": "catching-up", "warnings": ["no quorum yet"]}))),
        "/v1/status" => {
            let mut status = usual(path).1;
            status["warnings"] = json!(["no quorum yet"]);
            Some((200, status))
        }
        _ => Some(refusal(503, "catching-up")),
    });
    let submit = format!("{SUBMIT} --key shard0.key");
    for command in [&submit, &format!("{submit} --shard 0"), "pending"] {
        folder().says(&format!("{command} --timeout 1s {waiting}"), 3, "no quorum yet");
    }
}

#[tokio::test]
async fn it_keeps_the_proof_too_if_every_other_request_hangs() {
    let client = Client::new(&in_turn(0, |_| (LOST, Value::Null)).replace("--node ", "http://"));
    assert_eq!(client.verdict(0, 1).await.unwrap().unwrap().proof.handovers.len(), 2);
}

#[test]
fn a_proxys_own_failure_is_no_bad_input() {
    for status in [408, 500, 507, 522] {
        let node = node(move |_, times| (times == 0).then_some((status, Value::Null)));
        folder().says(&format!("{SUBMIT} --key shard0.key {node}"), 0, "logged");
    }
}

#[test]
fn no_command_shows_a_proxys_password() {
    let node = node(|_, _| Some((401, Value::Null)));
    let host = node.strip_prefix("--node ").unwrap();
    for login in ["me:secret@", "secret@", "ftp://me:secret@", "me:1/secret@", "me:secret#@"] {
        let url = format!("{login}{host}");
        for command in [format!("status --node {url}"), format!("follow --upstream {url} {url}")] {
            let said = folder().run(&command, 2);
            assert!(!said.contains("secret"), "{said}");
        }
    }
    let said = folder().run(&format!("status --node https://me:secret@{host}"), 3);
    assert!(!said.contains("secret"), "{said}");
    let (folder, upstream) = (folder(), format!("me:secret@{host}"));
    let mut follow = folder.command(&format!("follow --api 127.0.0.1:0 --upstream {upstream}"));
    let line = crate::launch::Running::overheard(&mut follow).first_line_with(host);
    assert!(!line.unwrap().contains("secret"));
}

#[test]
fn a_follower_explains_an_open_block() {
    let follower = node(|path, _| (!is_current(path)).then(|| refusal(501, "validators-only")));
    folder().says(&format!("explain 0/1 {follower}"), 0, "It waits.");
}

#[test]
fn handovers_that_were_too_many_for_a_saved_proof_are_fetched() {
    let (folder, mut verdict, mut stakes) =
        (folder(), vectors()["verdict_of_era_2"].take(), stakes());
    (verdict["proof"]["handovers"], stakes["handovers"]) = (json!([]), json!([]));
    folder.write("verdict", verdict.to_string());
    folder.write("stakes", stakes.to_string());
    let (current, lagging) = (node(|path, _| old_state(path)), node(cut_off));
    for command in ["verify verdict", "verify --stakes stakes", "explain 0 verdict"] {
        folder.run(&format!("{command} {current}"), 0);
        folder.says(&format!("{command} {lagging}"), 3, "only 0 of 2 handovers");
    }
}

#[test]
fn a_proof_of_an_era_that_never_was_is_refused_on_the_word_of_a_current_node() {
    let (folder, genuine) = (folder(), vectors()["verdict_of_era_2"].take());
    let mut forged = genuine.clone();
    forged["proof"]["handovers"] = json!([]);
    forged["proof"]["finality"]["header"]["view"] = json!(9 * ERA_VIEWS + 1);
    folder.write("file", format!("{genuine}{forged}"));
    let said = folder.run(&format!("verify file {}", node(|_, _| None)), 1);
    assert!(said.contains("(final: ") && said.contains("NOT PROVED"), "{said}");
    folder.run(&format!("verify file {}", node(cut_off)), 3);
    let foreign = node(|path, _| (path == CURRENT).then(|| (200, json!(Status::default()))));
    folder.run(&format!("verify file {foreign}"), 3);
}

#[test]
fn submit_keeps_the_minute_if_every_other_request_hangs() {
    let (proxy, began) = (in_turn(1, |_| (LOST, Value::Null)), std::time::Instant::now());
    folder().says(&format!("{SUBMIT} --key shard0.key {proxy}"), 0, "logged");
    assert!(began.elapsed().as_secs() < 60, "it took {:?}", began.elapsed());
}

/// It asks for the health once to learn the shard and once to send the block, and each takes 4 s.
#[test]
fn the_stages_of_submit_share_its_timeout() {
    let node = node(|path, times| {
        (path == "/health" && times % 17 < 16).then(|| refusal(429, "rate-limited"))
    });
    folder().run(&format!("{SUBMIT} --key shard0.key --timeout 7s {node}"), 3);
}

#[tokio::test]
async fn a_refused_copy_does_not_displace_a_slow_answer() {
    for refusal in [429, 503] {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let client = Client::new(&format!("http://{}", listener.local_addr().unwrap())).hedging();
        thread::spawn(move || {
            let [first, copy] = [(); 2].map(|()| listener.accept().unwrap().0);
            for (mut stream, status) in [(&copy, refusal), (&first, 200)] {
                BufReader::new(stream).lines().map_while(Result::ok).find(String::is_empty);
                _ = write!(stream, "HTTP/1.1 {status} -\r\ncontent-length: 1\r\n\r\n7");
                thread::sleep(std::time::Duration::from_millis(300));
            }
        });
        assert_eq!(client.read::<u8>("/v1/status").await.unwrap(), 7);
    }
}

/// All nodes list a passed motion twice. One is then cut off, and the others make the change.
#[test]
fn a_wait_for_a_change_does_not_stay_in_step_with_the_proxy() {
    let changes = vec![Change::Address { validator: 2, address: "127.0.0.1:1".into() }];
    let motion = Motion { validator: 3, serial: 0, changes: changes.clone() };
    let passed = json!([{"id": motion.id(), "motion": motion, "stage": "passed", "height": 64}]);
    let made = json!({"handovers": [first_handover(changes)], "next": 1, "total": 1});
    for (nodes, cut_off) in [2, 4].into_iter().flat_map(|n| (0..n).map(move |it| (n, it))) {
        let (turn, lists, passed, made) =
            (Cell::new(0), Cell::new(0), passed.clone(), made.clone());
        let proxy = node_by_target(move |target, _| {
            let is_behind = turn.replace(turn.get() + 1) % nodes == cut_off || lists.get() < 2;
            match path_of(target) {
                "/v1/motions" if is_behind => {
                    lists.update(|it| it + 1);
                    Some((200, motions(passed.clone())))
                }
                "/v1/motions" => {
                    let mut page = motions(json!([]));
                    (page["height"], page["era"]) = (70.into(), 1.into());
                    Some((200, page))
                }
                "/v1/handovers" if !is_behind && target.ends_with("from=0") => {
                    Some((200, made.clone()))
                }
                _ => None,
            }
        });
        folder().says(&format!("pending --wait --timeout 20s {proxy}"), 0, "Nothing is pending");
    }
}

/// One of two nodes is paused once the motion has been listed, and the other makes the change.
#[test]
#[should_panic(expected = "it was not done in 30s")]
fn known_issue_k29_nor_does_it_if_every_other_request_hangs() {
    let changes = vec![Change::Address { validator: 2, address: "127.0.0.1:1".into() }];
    let motion = Motion { validator: 3, serial: 0, changes: changes.clone() };
    let passed = json!([{"id": motion.id(), "motion": motion, "stage": "passed", "height": 64}]);
    let made = json!({"handovers": [first_handover(changes)], "next": 1, "total": 1});
    let (turns_since_listed, lists) = (Cell::new(0), Cell::new(0));
    let proxy = node_by_target(move |target, _| match path_of(target) {
        "/v1/motions" if lists.get() < 2 => {
            lists.update(|it| it + 1);
            Some((200, motions(passed.clone())))
        }
        _ if lists.get() < 2 => None,
        _ if turns_since_listed.replace(turns_since_listed.get() + 1) % 2 == 0 => {
            Some((LOST, Value::Null))
        }
        "/v1/motions" => {
            let mut page = motions(json!([]));
            (page["height"], page["era"]) = (70.into(), 1.into());
            Some((200, page))
        }
        "/v1/handovers" if target.ends_with("from=0") => Some((200, made.clone())),
        _ => None,
    });
    folder().says(&format!("pending --wait --timeout 30s {proxy}"), 0, "Nothing is pending");
}
