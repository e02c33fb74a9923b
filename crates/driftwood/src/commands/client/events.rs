//! `driftwood events`.

use driftwood_controller::view::{Event, Failover};
use driftwood_protocol::control::Recovery;

use crate::commands::print::{self, ago};

pub fn text(events: &[Event]) -> String {
    let mut rows = Vec::new();
    for event in events {
        rows.push([ago(event.at_ms), event.subject.clone(), event.text.replace('\n', " ")]);
        let steps = event.failover.iter().filter(|it| it.programs > 0).flat_map(timeline);
        rows.extend(steps.map(|step| [String::new(), String::new(), step]));
    }
    print::table(["WHEN", "WHO", "WHAT"], rows.into_iter())
}

fn timeline(failover: &Failover) -> Vec<String> {
    let Failover { detected_ms, sealed_ms, committed_ms, programs, recovered, .. } = failover;
    let start = if failover.began_earlier {
        "this leader began to listen"
    } else {
        "it was last heard from"
    };
    let mut steps = vec![(*detected_ms, format!("after {start}: detected"))];
    steps.extend(sealed_ms.map(|at| (at, "log sealed".to_owned())));
    steps.extend(committed_ms.map(|at| (at, "new owners committed".to_owned())));
    steps.extend(recovered.last().map(|last| {
        let (count, name, spent) = (recovered.len(), &last.name, recovery(&last.recovery));
        (last.running_ms, format!("{count} of {programs} programs live; {name}, the last: {spent}"))
    }));
    steps.into_iter().map(|(at_ms, step)| format!("{at_ms:>6} ms  {step}")).collect()
}

pub fn recovery(recovery: &Recovery) -> String {
    let &Recovery { fetch_us, load_us, read_us, replay_us, attach_us, ahead_us, .. } = recovery;
    let times = [fetch_us, load_us, read_us, replay_us, attach_us, ahead_us];
    let [fetch, load, read, replay, attach, ahead] = times.map(|us| us.saturating_add(500) / 1_000);
    let steps =
        format!("fetch {fetch}, load {load}, read {read}, replay {replay}, attach {attach} ms");
    if ahead == 0 { steps } else { format!("{steps}, {ahead} of it ahead of time") }
}
