//! Tokens, quotas and the audit log, from the command line.

use anyhow::Result;

use crate::rig::{User, await_state, cluster};

#[test]
fn a_team_works_within_its_quota_and_a_reader_sees_no_url_or_conversation() -> Result<()> {
    let cluster = cluster("")?;
    let words = |line: &'static str| Vec::from_iter(line.split(' '));
    let team = cluster.cli(&words("token create --role start --app probe --ttl 1h --name web"))?;
    let reader = cluster.cli(&words("token create --role read"))?;
    let run = |token: &str, line| -> Result<String> {
        let mut command = cluster.command();
        let output = command.env("DRIFTWOOD_TOKEN", token.trim()).args(words(line)).output()?;
        Ok(String::from_utf8([output.stdout, output.stderr].concat())?)
    };
    cluster.cli(&words("quota set probe --programs 1 --memory 8GiB"))?;
    assert!(run(&team, "start probe --name a")?.contains("ws://"));
    assert!(run(&team, "start probe --name b")?.contains("over its quota"));
    User::connect(&cluster.program("a")?, "anchor-0")?.send("panic swordfish")?;
    await_state(&cluster, "a", "failed")?;

    assert!(run(&team, "logs a")?.contains("swordfish"));
    assert!(run(&reader, "logs a")?.contains("takes the role `start`"));
    for line in ["ps --json", "inspect a", "inspect a --json", "events --json", "status", "apps"] {
        let seen = run(&reader, line)?;
        assert!(seen.contains("failed"), "{line}: {seen}");
        assert!(!seen.contains("swordfish") && !seen.contains("ws://"), "{line}: {seen}");
    }
    let audit = cluster.cli(&["audit"])?;
    let reading = audit.lines().find(|it| it.contains("GET /v1/programs/a/logs")).expect(&audit);
    assert!(reading.contains("(web)"), "{audit}");
    cluster.cli(&["token", "revoke", reading.split_whitespace().nth(2).unwrap()])?;
    assert!(
        run(&team, "ps")?.contains("revoked")
            && !cluster.cli(&words("token list"))?.contains("web")
    );
    Ok(())
}
