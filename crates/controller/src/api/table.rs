//! Every route that the leader answers, with what it asks of its caller.

use axum::extract::DefaultBodyLimit;
use axum::middleware::map_request;
use axum::routing::{MethodRouter, delete, get, patch, post, put};

use super::guard::Reach::{self, Apps, Cluster, Conversation, Past};
use super::{
    UPLOAD_BYTES_MAX, backups, deploy, listing, logs, machines, malformed, replay, restores,
    revisions, routes, status, teams, turns,
};
use crate::view::TokenRole::{self, Admin, Deploy, Join, Read, Start};

/// The path, the method and its handler, the least role, the reach, and the query's parameters.
pub type Route = (&'static str, MethodRouter, TokenRole, Reach, &'static [&'static str]);

const ID: &[&str] = &["id"];

/// The controller that is called has a part in these two.
pub fn status_and_listing() -> [Route; 2] {
    let listing = &["app", "state", "label", "search", "after", "limit", "urls", "usage"];
    [
        ("/v1/status", get(status::of_leader), Read, Apps, &[]),
        ("/v1/programs", get(listing::page), Read, Apps, listing),
    ]
}

#[rustfmt::skip]
pub fn others() -> Vec<Route> {
    let large = |route: MethodRouter| route.layer(DefaultBodyLimit::max(UPLOAD_BYTES_MAX));
    let bare = |route: MethodRouter| route.route_layer(map_request(malformed::refuse_body));
    vec![
        ("/v1/apps", get(routes::apps), Read, Apps, &[]),
        ("/v1/apps", large(post(deploy::deploy)), Deploy, Apps, &["canary"]),
        ("/v1/apps/{name}", bare(delete(routes::remove_app)), Deploy, Apps, &[]),
        ("/v1/apps/{name}/revisions", get(revisions::list), Read, Apps, &[]),
        ("/v1/apps/{name}/upgrade", post(revisions::upgrade), Deploy, Apps, &[]),
        ("/v1/apps/{name}/promote", post(revisions::promote), Deploy, Apps, &[]),
        ("/v1/apps/{name}/rollback", post(revisions::rollback), Deploy, Apps, &[]),
        ("/v1/apps/{name}/rollout", get(revisions::rollout), Read, Apps, &[]),
        ("/v1/apps/{name}/stragglers", get(revisions::stragglers), Read, Apps, &["from"]),
        ("/v1/programs", post(routes::start), Start, Apps, &[]),
        ("/v1/programs/{name}", get(routes::inspect), Read, Apps, ID),
        ("/v1/programs/{name}", bare(delete(routes::remove)), Start, Apps, ID),
        ("/v1/programs/{name}/stop", bare(post(routes::stop)), Start, Apps, &["id", "force"]),
        ("/v1/programs/{name}/retry", post(routes::retry), Start, Apps, ID),
        ("/v1/programs/{name}/fork", post(routes::fork), Start, Apps, ID),
        ("/v1/programs/{name}/rewind", post(routes::rewind), Start, Apps, ID),
        ("/v1/programs/{name}/release", post(routes::release), Start, Apps, ID),
        ("/v1/programs/{name}/rotate-url", bare(post(routes::rotate_url)), Start, Apps, ID),
        ("/v1/programs/{name}/tickets", post(routes::ticket), Start, Apps, ID),
        ("/v1/programs/{name}/copy", post(routes::copy), Start, Conversation, ID),
        ("/v1/programs/{name}/streams", get(routes::streams), Start, Apps, ID),
        ("/v1/programs/{name}/turn", get(routes::last_turn), Start, Apps, ID),
        ("/v1/programs/{name}/turns", get(turns::list), Start, Conversation, &["id", "since", "after", "before", "limit"]),
        ("/v1/programs/{name}/turns/{number}", get(turns::read), Start, Conversation, &["id", "progress", "reading"]),
        ("/v1/programs/{name}/logs", get(logs::logs), Start, Conversation, &["id", "from", "timestamps"]),
        ("/v1/programs/{name}/upgrade", post(routes::upgrade), Deploy, Apps, ID),
        ("/v1/programs/{name}/dry-run", bare(post(super::dry_run::try_upgrade)), Deploy, Apps, ID),
        ("/v1/programs/{name}/migrate", post(routes::migrate), Admin, Apps, ID),
        ("/v1/programs/{name}/past", get(replay::past), Admin, Past, &[]),
        ("/v1/objects/{*key}", get(replay::object), Admin, Past, &[]),
        ("/v1/journal/{log}", get(replay::entries), Admin, Past, &["from", "to"]),
        ("/v1/secrets", get(routes::secrets), Deploy, Apps, &[]),
        // `start` is enough for one program's own.
        ("/v1/secrets/{name}", put(routes::set_secret), Start, Apps, &["app", "host", "program", "id"]),
        ("/v1/secrets/{name}", bare(delete(routes::remove_secret)), Start, Apps, &["program", "id"]),
        ("/v1/events", get(routes::events), Read, Cluster, &["after"]),
        ("/v1/nodes", get(routes::nodes), Read, Apps, &[]),
        ("/v1/nodes/{name}", bare(delete(routes::forget)), Admin, Cluster, &[]),
        ("/v1/nodes/{name}/drain", post(routes::drain), Admin, Cluster, &[]),
        ("/v1/nodes/{name}/undrain", bare(post(routes::undrain)), Admin, Cluster, &[]),
        ("/v1/nodes/{name}/cordon", bare(post(machines::cordon)), Admin, Cluster, &[]),
        ("/v1/nodes/{name}/uncordon", bare(post(machines::uncordon)), Admin, Cluster, &[]),
        ("/v1/capacity", get(machines::capacity), Read, Cluster, &[]),
        ("/v1/certificates/{host}", post(machines::enrol), Join, Cluster, &[]),
        ("/v1/format/raise", bare(post(routes::raise_format)), Admin, Cluster, &[]),
        ("/v1/store/claim", bare(post(routes::claim_store)), Admin, Cluster, &[]),
        ("/v1/backups/{id}", put(backups::begin), Admin, Cluster, &[]),
        ("/v1/backups/{id}", bare(delete(backups::end)), Admin, Cluster, &[]),
        ("/v1/backups/{id}/renew", post(backups::renew), Admin, Cluster, &[]),
        ("/v1/backups/{id}/freeze", post(backups::freeze), Admin, Cluster, &[]),
        ("/v1/backups/{id}/programs/{from}", get(backups::programs), Admin, Cluster, &[]),
        ("/v1/backups/{id}/catalog", get(backups::catalog), Admin, Cluster, &[]),
        ("/v1/journal/{log}/end", get(backups::log_end), Admin, Cluster, &[]),
        ("/v1/pieces/{*key}", get(backups::piece), Admin, Past, &["from"]),
        ("/v1/restores/{id}", get(restores::check), Admin, Cluster, &[]),
        ("/v1/restores/{id}", put(restores::begin), Admin, Cluster, &[]),
        ("/v1/restores/{id}/objects/{*key}", large(put(restores::piece)), Admin, Cluster, &["upload", "from", "size"]),
        ("/v1/restores/{id}/journal/{log}", large(put(restores::entries)), Admin, Cluster, &["from", "size"]),
        ("/v1/restores/{id}/programs", large(post(restores::programs)), Admin, Cluster, &[]),
        ("/v1/restores/{id}/catalog", large(put(restores::catalog)), Admin, Cluster, &[]),
        ("/v1/restores/{id}/finish", post(restores::finish), Admin, Cluster, &[]),
        ("/v1/keys", get(routes::keys), Admin, Cluster, &[]),
        ("/v1/keys/rotate", bare(post(routes::rotate_key)), Admin, Cluster, &[]),
        ("/v1/keys/retire", bare(post(routes::retire_keys)), Admin, Cluster, &[]),
        ("/v1/tokens", get(teams::tokens), Admin, Cluster, &[]),
        ("/v1/tokens", post(teams::create_token), Admin, Cluster, &[]),
        ("/v1/tokens/{id}", bare(delete(teams::revoke_token)), Admin, Cluster, &[]),
        ("/v1/audit", get(teams::audit), Admin, Cluster, &["after"]),
        ("/v1/quotas", get(teams::quotas), Read, Apps, &[]),
        ("/v1/quotas/{app}", put(teams::set_quota), Admin, Cluster, &[]),
        ("/v1/quotas/{app}", patch(teams::change_quota), Admin, Cluster, &[]),
    ]
}
