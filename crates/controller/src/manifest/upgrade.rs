//! The `[upgrade]` table.

use driftwood_protocol::plan::{Kept, Plan, is_within};
use serde::de::Error;
use serde::{Deserialize, Deserializer};

/// The plan travels in a header, and in each order to upgrade.
const NAMES_BYTES_MAX: usize = 8 << 10;

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Table {
    /// The top-level variables to carry, with `NEW=OLD` for a rename.
    keep: Vec<String>,
    /// The variables that this code makes for itself.
    drop: Vec<String>,
    /// The functions that may be abandoned while they wait.
    restart: Vec<String>,
}

pub(super) fn plan<'de, D: Deserializer<'de>>(from: D) -> Result<Option<Plan>, D::Error> {
    let Table { keep, drop, restart } = Table::deserialize(from)?;
    if [&keep, &drop, &restart].into_iter().flatten().map(String::len).sum::<usize>()
        > NAMES_BYTES_MAX
    {
        return Err(Error::custom(format!("its names have over {NAMES_BYTES_MAX} bytes")));
    }
    let keep = keep.iter().map(|it| Kept::from(&**it)).collect();
    let plan = Plan { keep, drop, restart, is_reversed: false };
    check(&plan).map_err(Error::custom)?;
    Ok(Some(plan))
}

fn check(Plan { keep, drop, restart, .. }: &Plan) -> Result<(), String> {
    let variables = keep.iter().flat_map(|it| [&it.new, &it.old]).chain(drop);
    if let Some(name) = variables.chain(restart).find(|it| !is_path(it)) {
        return Err(format!(
            "`{name}` is not a name like \"conversation\" or \"tools.cache\"; only `keep` can \
             rename, as in \"NEW=OLD\""
        ));
    }
    for (index, kept) in keep.iter().enumerate() {
        let overlap = |one: &str, other: &str| is_within(one, other) || is_within(other, one);
        let clashes = |it: &&Kept| overlap(&it.new, &kept.new) || overlap(&it.old, &kept.old);
        if let Some(earlier) = keep[..index].iter().find(clashes) {
            return Err(format!("`{earlier}` and `{kept}` in `keep` overlap; leave one out"));
        }
        if let Some(dropped) = drop.iter().find(|it| is_within(it, &kept.old)) {
            return Err(format!("`{kept}` is in `keep`, so `{dropped}` cannot be in `drop`"));
        }
    }
    Ok(())
}

/// A module is named for its file, which may be called `[id].ts` or nearly anything else.
fn is_path(name: &str) -> bool {
    let is_letter = |it: char| !it.is_control() && !"=*".contains(it);
    !name.is_empty() && name.trim() == name && !name.ends_with('.') && name.chars().all(is_letter)
}

#[cfg(test)]
mod tests {
    use crate::Manifest;

    fn read(table: &str) -> Result<Manifest, String> {
        let text = format!("name = 'a'\nmodule = 'a.wasm'\n{table}");
        text.parse().map_err(|it: crate::view::Refusal| it.error)
    }

    #[test]
    fn a_plan_prints_as_it_is_written_and_a_rollback_reverses_its_renames() {
        let table = "[upgrade]\nkeep = [\"history=conversation\", \"saver.storage\"]\n\
                     drop = [\"saver\"]\nrestart = [\"main\", \"<genexpr>\"]\n";
        let plan = read(table).unwrap().upgrade.unwrap();
        assert_eq!(plan.to_string(), table);
        let back = table.replace("history=conversation", "conversation=history");
        assert_eq!(plan.reversed().to_string(), back);
        read("[upgrade]\nkeep = ['routes.[...id].notes', 'my tools.ข้อความ']").unwrap();
        assert_eq!(read("").unwrap().upgrade, None);
        assert_eq!(read("[upgrade]").unwrap().upgrade, Some(Default::default()));
    }

    #[test]
    fn a_plan_that_contradicts_itself_or_has_no_name_is_refused() {
        for (table, complaint) in [
            ("keep = ['a', 'a']", "overlap"),
            ("keep = ['a', 'a.b']", "overlap"),
            ("keep = ['a=c', 'b=c']", "overlap"),
            ("keep = ['a=b', 'a=c']", "overlap"),
            ("keep = ['a']\ndrop = ['a']", "cannot be in `drop`"),
            ("keep = ['a']\ndrop = ['a.b']", "cannot be in `drop`"),
            ("keep = ['a=']", "not a name"),
            ("keep = ['a=b=c']", "not a name"),
            ("drop = ['*']", "not a name"),
            ("restart = ['a=b']", "not a name"),
            ("kept = ['a']", "unknown field"),
        ] {
            let error = read(&format!("[upgrade]\n{table}")).unwrap_err();
            assert!(error.contains(complaint), "{table}: {error}");
        }
    }
}
