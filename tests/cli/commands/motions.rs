//! Lists of motions that could make a command mistake what has become of one.

use super::*;

fn entry(serial: u32, port: u16, has_passed: bool) -> Value {
    let changes = vec![Change::Address { validator: 2, address: format!("127.0.0.1:{port}") }];
    let motion = Motion { validator: 3, serial, changes };
    let stage = if has_passed { "passed" } else { "open" };
    json!({
        "id": motion.id(), "motion": motion, "stage": stage,
        "height": 64, "approvals": [3], "expires_us": 9,
    })
}

/// A node can have a handover before it has the height that ends with it.
#[test]
fn a_motion_whose_handover_is_known_while_it_is_listed_is_not_called_dropped() {
    let passed = entry(0, 1, true);
    let made =
        [first_handover(serde_json::from_value(passed["motion"]["changes"].clone()).unwrap())];
    let node = node(move |path, times| match path {
        "/v1/handovers" if times == 0 => page_of(&made),
        "/v1/motions" => {
            let mut page = motions(if times == 0 { json!([passed]) } else { json!([]) });
            page["era"] = 1.into();
            Some((200, page))
        }
        _ => None,
    });
    folder().says(&format!("pending --wait {node}"), 0, "Nothing is pending");
}

/// Pages hold two motions, and the first motion leaves the list after the first page.
#[tokio::test]
async fn a_motion_that_leaves_between_two_pages_hides_no_other() {
    let all = [1, 2, 3, 4].map(|port| entry(port.into(), port, true));
    let listed = all.clone();
    let node = node_by_target(move |target, times| {
        let from: usize = target.strip_prefix("/v1/motions?from=")?.parse().ok()?;
        let list = &listed[usize::from(times > 0)..];
        let mut page = motions(json!(list[from..list.len().min(from + 2)]));
        page["total"] = list.len().into();
        Some((200, page))
    });
    let client = Client::new(&node.replace("--node ", "http://"));
    let page = lattice_api::client::once_sure(|| client.motions()).await.unwrap();
    let ids = Vec::from_iter(page.motions.iter().map(|it| json!(it.id)));
    assert!(all[1..].iter().all(|it| ids.contains(&it["id"])), "{ids:?}");
}

#[test]
fn a_motion_is_replaced_though_one_like_its_replacement_has_passed() {
    let is_sent = Cell::new(false);
    let node = node(move |path, _| match path {
        "/v1/proposals" => {
            is_sent.set(true);
            None
        }
        "/v1/motions" => {
            let open = if is_sent.get() { entry(2, 1, false) } else { entry(1, 2, false) };
            Some((200, motions(json!([entry(0, 1, true), open]))))
        }
        "/v1/validators/3" => {
            let mut seat = seat_3();
            seat["next_serial"] = 2.into();
            Some((200, seat))
        }
        _ => None,
    });
    let propose = format!("propose --key v3.key --address 2=127.0.0.1:1 --replace {node}");
    folder().says(&propose, 0, entry(2, 1, false)["id"].as_str().unwrap());
}
