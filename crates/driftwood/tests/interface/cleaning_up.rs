//! Finding programs by their labels, acting on many at once, and removing an app with its code.

use anyhow::Result;
use driftwood_controller::view::{AppView, ProgramView};
use driftwood_lab::{Cluster, wait};

use crate::endings::files_under;
use crate::rig::{User, await_state, cluster, deploy, refusal};

fn names(cluster: &Cluster, selector: &str) -> Result<String> {
    let command = Vec::from_iter(["ps", "--json"].into_iter().chain(selector.split_whitespace()));
    let programs: Vec<ProgramView> = serde_json::from_str(&cluster.cli(&command)?)?;
    Ok(programs.into_iter().map(|it| it.name).collect())
}

#[test]
fn a_bulk_command_acts_on_what_its_selector_matches_and_on_nothing_else() -> Result<()> {
    let cluster = cluster("")?;
    for (name, team, tier) in [("a", "red", "1"), ("b", "red", "2"), ("c", "blue & é", "1")] {
        let [team, tier] = [format!("--label=team={team}"), format!("--label=tier={tier}")];
        cluster.cli(&["start", "probe", "--name", name, &team, &tier])?;
    }
    cluster.cli(&["fork", "a", "--name", "d"])?;
    assert_eq!(names(&cluster, "-l team=red")?, "abd");
    assert_eq!(names(&cluster, "-l team=red -l tier=1")?, "ad");
    assert_eq!(names(&cluster, "-l team=red,tier=2 --app probe")?, "b");
    assert!(cluster.cli(&["ps", "-l", "team=blue & é"])?.contains("\nc "));
    for nothing in
        [&["stop"][..], &["stop", "-l", ""], &["stop", "--app", ""], &["stop", "-l", "team!=x"]]
    {
        refusal(&cluster, nothing);
    }
    assert!(refusal(&cluster, &["stop", "--app", "porbe"]).contains("there is no app `porbe`"));
    assert!(
        refusal(&cluster, &["cordon", "x", "executor-0"]).contains("not done for x, executor-0")
    );
    assert!(refusal(&cluster, &["rm", "-l", "tier=2"]).contains("1 could not be removed"));

    User::connect(&cluster.program("c")?, "anchor-0")?.send("exit 3")?;
    await_state(&cluster, "c", "failed")?;
    for (quota, why) in [("3", "`c`: that would take"), ("4", "`c` has failed again")] {
        cluster.cli(&["quota", "set", "probe", "--programs", quota])?;
        let retry = cluster.command().args(["retry", "--app", "probe"]).output()?;
        let said = String::from_utf8(retry.stdout)?;
        assert!(!retry.status.success() && said.starts_with(why), "{said}");
        assert!(said.contains("retried 0 programs; 3 had"), "{said}");
    }
    assert_eq!(cluster.cli(&["stop", "-l", "team=red", "-l", "tier=1"])?, "stopped 2 programs\n");
    assert_eq!(cluster.cli(&["rm", "--state", "exited"])?, "removed 2 programs\n");
    assert_eq!(names(&cluster, "")?, "bc");
    Ok(())
}

#[test]
fn a_removed_apps_code_is_deleted_and_runs_under_a_new_name_if_it_is_deployed_again() -> Result<()>
{
    let cluster = cluster("")?;
    let apps =
        || anyhow::Ok(serde_json::from_str::<Vec<AppView>>(&cluster.cli(&["apps", "--json"])?)?);
    let first = apps()?.remove(0).module;
    cluster.start("probe", "a", &[])?;
    cluster.cli(&["stop", "a"])?;
    assert!(refusal(&cluster, &["app", "rm", "probe"]).contains("driftwood rm --app probe"));
    cluster.cli(&["rm", "--app", "probe"])?;
    cluster.cli(&["app", "rm", "probe"])?;
    assert_eq!(apps()?, []);
    let modules = cluster.dir().join("embedded/store/modules");
    wait::until("its module to be deleted", || Ok(files_under(&modules).is_empty()))?;

    deploy(&cluster, "")?;
    let second = apps()?.remove(0).module;
    deploy(&cluster, "")?;
    assert!(second != first && second == apps()?[0].module);
    assert_eq!(User::connect(&cluster.start("probe", "a", &[])?, "anchor-0")?.ask("count")?, "1");
    Ok(())
}
