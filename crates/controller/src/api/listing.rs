//! `GET /v1/programs`.
//!
//! The controller that was called asks the leader for one page after another, and sends each on as it comes.
//! So neither holds the whole list, and it can go on under a new leader.

use axum::Extension;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use http::Uri;
use http::header::CONTENT_TYPE;
use http::request::Parts;

use super::Api;
use super::filter::Filtered;
use crate::view::RefusalKind::{Invalid, Unavailable};
use crate::view::{ProgramQuery, ProgramView, Refusal};

pub(super) async fn page(
    Extension(api): Extension<Api>,
    uri: Uri,
) -> Result<Filtered<Vec<ProgramView>>, Refusal> {
    api.handle.programs(parse(&uri)?).await.map(Filtered)
}

fn parse(uri: &Uri) -> Result<ProgramQuery, Refusal> {
    serde_html_form::from_str(uri.query().unwrap_or_default())
        .map_err(|error| Invalid.because(format!("cannot read the query: {error}")))
}

/// If a later page fails, the body breaks off before its closing bracket, so it cannot pass for the whole list.
pub(super) async fn in_pages(request: Request, next: Next) -> Result<Response, Refusal> {
    let query = parse(request.uri())?;
    if query == query.first_page() {
        return Ok(next.run(request).await);
    }
    let mut pages =
        Pages { head: request.into_parts().0, next, rest: Some(query), has_begun: false };
    let first = pages.next().await?;
    let later = stream::try_unfold(pages, async |mut pages| {
        Ok::<_, Refusal>(pages.next().await?.map(|json| (json, pages)))
    });
    let body = Body::from_stream(stream::iter(first.map(Ok)).chain(later));
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

struct Pages {
    head: Parts,
    next: Next,
    rest: Option<ProgramQuery>,
    has_begun: bool,
}

impl Pages {
    /// The next piece of the JSON array.
    async fn next(&mut self) -> Result<Option<Vec<u8>>, Refusal> {
        let Some(query) = self.rest.take() else { return Ok(None) };
        let programs = self.ask(&query.first_page()).await?;
        self.rest = query.rest(&programs);
        let mut json = Vec::from_iter((!self.has_begun).then_some(b'['));
        for program in &programs {
            json.extend(std::mem::replace(&mut self.has_begun, true).then_some(b','));
            serde_json::to_writer(&mut json, program).expect("it is plain data");
        }
        json.extend(self.rest.is_none().then_some(b']'));
        Ok(Some(json))
    }

    async fn ask(&self, query: &ProgramQuery) -> Result<Vec<ProgramView>, Refusal> {
        let mut request = Request::from_parts(self.head.clone(), Body::empty());
        *request.uri_mut() =
            query.path().parse().map_err(|_| Invalid.because("the query is too long"))?;
        let (head, body) = self.next.clone().run(request).await.into_parts();
        let unreadable = || Unavailable.because("cannot read the leader's answer");
        let body = to_bytes(body, usize::MAX).await.map_err(|_| unreadable())?;
        match head.status.is_success() {
            true => serde_json::from_slice(&body).map_err(|_| unreadable()),
            false => Err(serde_json::from_slice(&body).unwrap_or_else(|_| unreadable())),
        }
    }
}
