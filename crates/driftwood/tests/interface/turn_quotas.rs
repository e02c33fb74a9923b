//! `quota set --turns`.

use std::io::Write;

use anyhow::Result;
use serde_json::{Value, json};

use crate::egress::{request, server};
use crate::rig::{User, cluster, refusal};

const ANSWER: &[u8] = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\nConnection: close\r\n\r\nok";

#[test]
fn one_turn_at_a_time_holds_across_executors_and_a_move_and_a_parent_still_reaches_its_child()
-> Result<()> {
    let (tool, address) = server()?;
    let own = "http://probe.app.driftwood";
    let cluster =
        cluster(&format!("[[egress]]\nto = 'http://{address}'\n[[egress]]\nto = '{own}'"))?;
    let set = |options: &str| {
        cluster.cli(&Vec::from_iter(
            ["quota", "set", "probe"].into_iter().chain(options.split_whitespace()),
        ))?;
        anyhow::Ok(
            serde_json::from_str::<Value>(&cluster.cli(&["quota", "list", "--json"])?)?["probe"]
                .take(),
        )
    };
    let user_of = |name| User::connect(&cluster.start("probe", name, &[])?, "anchor-0");
    let (mut a, mut b) = (user_of("a")?, user_of("b")?);
    assert_eq!([a.ask("count")?, b.ask("count")?], ["1", "1"]);
    set("--programs 9")?;
    assert_eq!(set("--turns 1")?, json!({"programs": 9, "memory_bytes": null, "turns": 1}));

    assert_eq!(a.ask(&format!("send PUT {own}/kid {{}}"))?, "204 ");
    assert!(a.ask(&format!("post {own}/kid/show"))?.starts_with("200"));

    a.send(&format!("post http://{address}/first"))?;
    let (mut first, _) = request(&tool)?;
    b.send(&format!("post http://{address}/second"))?;
    cluster.migrate("a", None)?;
    let turned_away =
        User::connect(&cluster.program("a.kid")?, "anchor-0").err().expect("it is refused");
    assert!(turned_away.to_string().contains("503"), "{turned_away}");
    tool.set_nonblocking(true)?;
    assert!(tool.accept().is_err(), "a second turn has begun");

    first.write_all(ANSWER)?;
    request(&tool)?.0.write_all(ANSWER)?;
    assert!([a.receive()?, b.receive()?].iter().all(|it| it.starts_with("200")));

    assert_eq!(set("--memory 8GiB")?["turns"], 1);
    set("--turns 0")?;
    a.send("count")?;
    assert!(
        refusal(&cluster, &["quota", "set", "probe", "--turns", "few"]).contains("`unlimited`")
    );
    assert_eq!(set("--turns unlimited")?, json!({"programs": null, "memory_bytes": 8_u64 << 30}));
    assert_eq!([a.receive()?, a.ask("count")?], ["2", "3"]);
    assert_eq!(set("")?, Value::Null);
    Ok(())
}
