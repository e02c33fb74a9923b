//! `POST /v1/programs/NAME/dry-run`. An executor does the work.

use axum::Extension;
use axum::extract::{Path, Query};
use driftwood_protocol::dry_run::Findings;

use super::Api;
use super::filter::Filtered;
use super::routes::Which;
use crate::view::Refusal;
use crate::view::RefusalKind::Unavailable;
use crate::{Answer, Command};

pub async fn try_upgrade(
    Extension(api): Extension<Api>,
    Path(name): Path<String>,
    Query(which): Query<Which>,
) -> Result<Filtered<Findings>, Refusal> {
    let interrupted =
        |why| Unavailable.because(format!("the dry run of `{name}` was cut short: {why}"));
    match api.handle.command(which.only(Command::DryRun(name.clone()))).await? {
        Answer::Tried(findings) => findings.map(|it| Filtered(*it)).map_err(interrupted),
        _ => Err(interrupted("its answer is malformed, which is a bug".into())),
    }
}
