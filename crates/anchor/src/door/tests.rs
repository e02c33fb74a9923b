use std::time::Duration;

use driftwood_protocol::ticket::Terms;

use super::*;

#[test]
fn a_name_is_any_text_and_no_spelling_reaches_another_namespace() {
    let split = |target: &str| {
        let found = Address::split(target).ok()?;
        Some(found.map(|(name, rest)| format!("{name} {rest}")).unwrap_or_default())
    };
    for (target, found) in [
        ("/apps/chat/user:42%2F%C3%A9/a?b", "chat/user:42/é /a?b"),
        ("/apps/chat/a%2541?b", "chat/a%41 ?b"),
        ("/programs/a", "a "),
        ("/applications/a/b", ""),
    ] {
        assert_eq!(split(target).as_deref(), Some(found));
    }
    let long = format!("/apps/chat/{}", "a".repeat(201));
    let bad = "/apps /apps/chat/ /apps/chat%2Fa/b /programs/chat%2Fa /apps/chat/%00 /apps/chat/%ff";
    for target in bad.split(' ').chain([&*long]) {
        assert_eq!(split(target), None, "{target}");
    }
}

#[test]
fn every_ticket_leaves_the_query_and_the_rest_stays_as_written() {
    for (target, ticket, rest) in [
        ("/?ticket=a", Some("a"), "/"),
        ("/?x=%20+&tick%65t=a%2Eb&&ticket=c&tickets=d", Some("a.b"), "/?x=%20+&&tickets=d"),
        ("/ticket=a?", None, "/ticket=a?"),
    ] {
        let mut target = target.to_owned();
        assert_eq!((take_ticket(&mut target, |_| true).as_deref(), &*target), (ticket, rest));
    }
}

#[test]
fn a_redirect_stays_under_the_name_and_keeps_the_ticket() {
    let address = Address { name: "chat/a/b".into(), ticket: Some("T".into()) };
    for (written, followed) in [
        ("/../x?y#z", "/apps/chat/a%2Fb/x?y&ticket=T#z"),
        ("/apps/chat/other/", "/apps/chat/a%2Fb/apps/chat/other/?ticket=T"),
        ("/apps/chat/a%2Fb/x?ticket=own", "/apps/chat/a%2Fb/x?ticket=own"),
    ] {
        assert_eq!(address.lead_to(format!("http://h{written}").parse().unwrap()), followed);
    }
}

#[test]
fn a_ticket_opens_only_its_name_and_its_requests_until_it_expires() {
    let terms =
        Terms { expires_at_ms: 9_000, allow: vec!["POST /hooks/**".into()], ..Terms::default() };
    let key = UrlKey::default();
    let ticket = Ticket { name: "chat/a".into(), terms, ..Ticket::default() }.sign(&key);
    for (name, line, now_s, status) in [
        ("chat/a", "POST /hooks/x?y", 8, None),
        ("chat/a", "POST /hooks/x", 9, Some(401)),
        ("chat/b", "POST /hooks/x", 8, Some(403)),
        ("chat/a", "GET /hooks/x", 8, Some(403)),
        ("chat/a", "POST /hooks/x?%5Fmethod=DELETE", 8, Some(403)),
        ("chat/a", "POST /hooks/../admin", 8, Some(403)),
    ] {
        let head = format!("{line} HTTP/1.1\r\nX-HTTP-Method-Override: DELETE\r\n\r\n");
        let (mut request, _) = Request::parse(head.as_bytes()).unwrap().unwrap();
        let now = SystemTime::UNIX_EPOCH + Duration::from_secs(now_s);
        let refusal = check_ticket(&ticket, &key, name, &mut request, now).err();
        assert_eq!(refusal.map(|it| it.status.as_u16()), status, "{line}");
        assert!(status.is_some() || !request.headers.contains("x-http-method-override"));
    }
}

#[test]
fn claims_are_one_line_of_ascii() {
    let claims = Claims::from_iter([("é".into(), "\r\n\u{7f}😀".into())]);
    let text = to_ascii_json(claims.clone());
    assert!(text.bytes().all(|it| it.is_ascii_graphic()), "{text}");
    assert_eq!(serde_json::from_str::<Claims>(&text).unwrap(), claims);
}
