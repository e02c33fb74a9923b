//! Metrics, from the catalog and from the crates that count their own.

use crate::metrics::catalog;

pub fn by_role() -> String {
    let roles = [
        ("Every node", catalog::OF_EVERY_NODE, Vec::new()),
        ("Executors", catalog::OF_EXECUTORS, driftwood_executor::counted_metrics()),
        ("Anchors", catalog::OF_ANCHORS, driftwood_anchor::counted_metrics()),
        ("Controllers", catalog::OF_CONTROLLERS, driftwood_controller::counted_metrics()),
        ("Journal, store and metadata nodes", catalog::OF_STORES, Vec::new()),
    ];
    let mut page = String::new();
    for (role, read, counted) in roles {
        page += &format!("\n## {role}\n\n");
        page.extend(read.iter().map(|(name, labels, help)| line(name, &labels.join(","), help)));
        let counted = counted.iter().flat_map(|it| it.desc());
        page.extend(counted.map(|it| line(&it.fq_name, &it.variable_labels.join(","), &it.help)));
    }
    page
}

fn line(name: &str, labels: &str, help: &str) -> String {
    let labels = if labels.is_empty() { String::new() } else { format!("{{{labels}}}") };
    format!("- `{name}{labels}`: {help}\n")
}
