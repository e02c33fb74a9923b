//! `POST http://self.driftwood/tickets`, by which a program gets a ticket for itself.
//!
//! The program's host answers the rest of that site. This request is an effect, because no worker or executor
//! may have the key that signs tickets. The program is the one whose stream it is, whatever the request says.

use std::time::SystemTime;

use driftwood_http::{Malformed, Notice, Request, StatusCode};
use driftwood_protocol::ticket::TicketRequest;

use crate::hub::Port;

const BODY_BYTES_MAX: usize = 64 << 10;

/// The whole answer. Cancel safe.
pub async fn handle(port: &Port, request: &[u8]) -> Result<Vec<u8>, Notice> {
    let (head, length) = Request::parse(request)?.ok_or(Malformed::LONG_HEAD)?;
    if (&*head.method, &*head.target) != ("POST", "/tickets") {
        return Err(Notice::new(StatusCode::METHOD_NOT_ALLOWED, "POST /tickets makes a ticket"));
    }
    let mut body = Vec::new();
    head.body()?.decode(&request[length..], BODY_BYTES_MAX, |it| body.extend_from_slice(it))?;
    let asked = serde_json::from_slice::<TicketRequest>(&body).map_err(|error| {
        format!(r#"the body must be like {{"ttl": "3d", "allow": ["POST /hooks/**"]}}: {error}"#)
    });
    let terms = asked.and_then(|it| it.terms(SystemTime::now()));
    let terms = terms.map_err(|problem| Notice::new(StatusCode::BAD_REQUEST, problem))?;
    let ticket = port.hub.directory.ticket(port, terms).await?;
    let json = serde_json::to_string(&ticket).expect("it is plain data");
    let head = "HTTP/1.1 200 OK\r\nContent-Type: application/json\r\nContent-Length";
    Ok(format!("{head}: {}\r\n\r\n{json}", json.len()).into())
}
