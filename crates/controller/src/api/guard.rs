//! Stands around each handler on the leader. It checks the query and the token's role, tells the handler who
//! calls, has the answer filtered, and records a refusal or a reading from that answer.

use std::sync::{Arc, OnceLock};

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http::Method;

use super::{Access, Api, CALL_HEADER, STAMP_HEADER, filter};
use crate::Command;
use crate::cluster::{Caller, Ring, digest};
use crate::view::RefusalKind::{Forbidden, Invalid};
use crate::view::{Grant, Refusal, TokenRole};

/// What a route asks of its caller.
#[derive(Clone, Copy)]
pub struct Rule {
    pub role: TokenRole,
    pub reach: Reach,
    pub parameters: &'static [&'static str],
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    /// A limited token may call it, for its own apps.
    Apps,
    /// The same, and it shows what a program has seen or said.
    Conversation,
    Cluster,
    /// As `Cluster`, and it shows what programs have seen or said.
    Past,
}

pub async fn guard(
    State((mut api, rule)): State<(Api, Rule)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let token = api.access.admit(&request)?;
    let grant = match token.clone() {
        Some(id) if rule.is_for_cluster() => api.handle.read(move |it| it.grant_of(&id)).await?,
        // These handlers find out themselves whether we still lead, and `status` must answer if that is unknown.
        Some(id) => api.handle.respond(move |it, _| it.grant_of(&id)).await?,
        None => Ok(Grant::EVERYTHING),
    };
    let refusal = grant.as_ref().map_or_else(|it| Some(it.clone()), |it| rule.refusal_of(it));
    let refusal = refusal.or(rule.check_query(request.uri().query().unwrap_or_default()).err());
    // A call that is refused only gets as far as the audit log.
    let grant = grant.unwrap_or(Grant::EVERYTHING);
    let caller = Arc::new(rule.caller(&request, &api.access, token, grant)?);
    api.handle = api.handle.for_caller(caller.clone());
    let handle = api.handle.clone();
    request.extensions_mut().insert(api);
    let mut response = match refusal {
        Some(refusal) => refusal.into_response(),
        None => filter::answer_for(caller.grant.clone(), next.run(request)).await,
    };
    if let Some(denial) = response.extensions_mut().remove::<Refusal>().filter(Refusal::is_denial) {
        _ = handle.command(Command::Record(Some(denial))).await;
    } else if response.status().is_success()
        && matches!(rule.reach, Reach::Conversation | Reach::Past)
    {
        handle.command(Command::Record(None)).await?;
    }
    if caller.id.is_some() || caller.stamp.is_some() {
        response.headers_mut().insert(STAMP_HEADER, handle.stamp().into());
    }
    Ok(response)
}

impl Rule {
    fn is_for_cluster(self) -> bool {
        matches!(self.reach, Reach::Cluster | Reach::Past)
    }

    fn caller(
        self,
        request: &Request,
        access: &Access,
        token: Option<String>,
        grant: Grant,
    ) -> Result<Caller, Refusal> {
        let (method, uri) = (request.method(), request.uri());
        let is_for_program = uri.path().starts_with("/v1/programs");
        let call = match (self.reach, request.extensions().get::<MatchedPath>()) {
            // An entry for each object of a backup would push out every other reading.
            (Reach::Past, Some(route)) if route.as_str().ends_with("{*key}") => {
                format!("{method} {}", route.as_str().replace("{*key}", "*"))
            }
            (Reach::Conversation | Reach::Past, _) => format!("{method} {}", uri.path()),
            _ => format!("{method} {uri}"),
        };
        let ring = if is_for_program { Ring::Programs } else { Ring::Cluster };
        let ring = (method != Method::GET).then_some(ring);
        let header = |name| Some(String::from_utf8_lossy(request.headers().get(name)?.as_bytes()));
        let id =
            header(CALL_HEADER).map(|id| digest(&[token.as_deref().unwrap_or(""), &call, &id]));
        let stamp = header(STAMP_HEADER).map(|it| it.parse()).transpose();
        let stamp = stamp.map_err(|_| Invalid.because("`Driftwood-Stamp` must be a number"))?;
        let cluster_token = access.lasting_token();
        Ok(Caller { token, cluster_token, grant, call, ring, id, stamp, subject: OnceLock::new() })
    }

    fn refusal_of(self, grant: &Grant) -> Option<Refusal> {
        let is_beyond = self.is_for_cluster() && grant.is_limited();
        require_role(grant, self.role)
            .err()
            .or_else(|| is_beyond.then(|| grant.refuse("act on the whole cluster")))
    }

    fn check_query(self, query: &str) -> Result<(), Refusal> {
        let mut names = url::form_urlencoded::parse(query.as_bytes()).map(|(name, _)| name);
        let Some(name) = names.find(|name| !self.parameters.contains(&&**name)) else {
            return Ok(());
        };
        Err(Invalid.because(format!("there is no parameter {name:?} here")).help(
            match self.parameters {
                [] => "this call takes none".into(),
                known => format!("this call takes {}", known.join(", ")),
            },
        ))
    }
}

impl Api {
    /// For a route that needs more for some of its calls.
    pub(super) fn require_role(&self, role: TokenRole) -> Result<(), Refusal> {
        require_role(self.handle.grant(), role)
    }
}

fn require_role(grant: &Grant, role: TokenRole) -> Result<(), Refusal> {
    let refusal = || {
        Forbidden
            .because(format!("that takes the role `{role}`, and this token has `{}`", grant.role))
    };
    let least = if role == TokenRole::Join { TokenRole::Admin } else { role };
    if grant.role == role || grant.role >= least { Ok(()) } else { Err(refusal()) }
}
