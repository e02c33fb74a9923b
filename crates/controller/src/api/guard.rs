//! Stands before each handler on the leader: checks the query and the token's role, and tells the handler
//! who calls.

use std::sync::Arc;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use http::Method;

use super::Api;
use crate::Command;
use crate::cluster::{Caller, Ring};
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
}

pub async fn guard(
    State((mut api, rule)): State<(Api, Rule)>,
    mut request: Request,
    next: Next,
) -> Result<Response, Refusal> {
    let token = api.access.admit(&request)?;
    let grant = match token.clone() {
        Some(id) if rule.reach == Reach::Cluster => {
            api.handle.read(move |it| it.grant_of(&id)).await?
        }
        // These handlers find out themselves whether we still lead, and `status` must answer if that is unknown.
        Some(id) => api.handle.respond(move |it, _| it.grant_of(&id)).await?,
        None => Ok(Grant::EVERYTHING),
    };
    let refusal = grant.as_ref().map_or_else(|it| Some(it.clone()), |it| rule.refusal_of(it));
    let (method, uri) = (request.method(), request.uri());
    let (call, ring) = match rule.reach {
        Reach::Conversation => (format!("{method} {}", uri.path()), None),
        _ if method == Method::GET => (format!("{method} {uri}"), None),
        _ if uri.path().starts_with("/v1/programs") => {
            (format!("{method} {uri}"), Some(Ring::Programs))
        }
        _ => (format!("{method} {uri}"), Some(Ring::Cluster)),
    };
    // A call that is refused only gets as far as the audit log.
    let grant = grant.unwrap_or(Grant::EVERYTHING);
    api.handle = api.handle.for_caller(Arc::new(Caller { token, grant, call, ring }));
    let query = rule.check_query(uri.query().unwrap_or_default());
    api.record_denial(refusal.map_or(Ok(()), Err)).await.and(query)?;
    if rule.reach == Reach::Conversation {
        api.handle.command(Command::Record(None)).await?;
    }
    request.extensions_mut().insert(api);
    Ok(next.run(request).await)
}

impl Rule {
    fn refusal_of(self, grant: &Grant) -> Option<Refusal> {
        let is_beyond = self.reach == Reach::Cluster && grant.is_limited();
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
    pub(super) async fn require_role(&self, role: TokenRole) -> Result<(), Refusal> {
        self.record_denial(require_role(self.handle.grant(), role)).await
    }

    pub(super) async fn record_denial(&self, verdict: Result<(), Refusal>) -> Result<(), Refusal> {
        if let Err(refusal) = &verdict {
            _ = self.handle.command(Command::Record(Some(refusal.clone()))).await;
        }
        verdict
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
