use driftwood_protocol::ProgramId;
use driftwood_protocol::control::Secret;
use proptest::prelude::*;

use super::*;

const PROGRAM: ProgramId = ProgramId(1);
const OTHER: ProgramId = ProgramId(2);

fn key() -> UrlKey {
    UrlKey(Secret("key".into()))
}

fn request(host: &str, headers: &str) -> Request {
    let text = format!("GET /a/b?c HTTP/1.1\r\nHost: {host}\r\n{headers}\r\n");
    Request::parse(text.as_bytes()).unwrap().unwrap().0
}

fn site(program: ProgramId, host: &str, headers: &str) -> Result<Site, Notice> {
    Site::of(&request(host, headers), program.into(), &key(), Some(&"Apps.test".parse().unwrap()))
}

fn own_host(program: ProgramId) -> String {
    format!("{}.apps.test:7", key().label(program))
}

/// The values of `name` that a user gets for an answer with `headers`.
fn answered(site: &Site, headers: &str, name: &str) -> Vec<String> {
    let text = format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n");
    let (mut head, _) = Response::parse(text.as_bytes()).unwrap().unwrap();
    site.sanitize_answer(&mut head);
    head.headers.values(name).map(|value| String::from_utf8_lossy(value).into()).collect()
}

/// The headers that the program gets for a request with `headers`, apart from `Host`.
fn asked(program: ProgramId, host: &str, headers: &str) -> String {
    let mut request = request(host, headers);
    site(program, host, headers).unwrap().sanitize_request(&mut request.headers);
    String::from_utf8(request.encode()).unwrap().lines().skip(2).collect()
}

#[test]
fn only_a_programs_own_host_name_lifts_the_sandbox() {
    let own = own_host(PROGRAM);
    let is_sandboxed = |host: &str| {
        let policies =
            answered(&site(PROGRAM, host, "").unwrap(), "A: b", "content-security-policy");
        policies == [SANDBOX]
    };
    assert!(!is_sandboxed(&own) && !is_sandboxed(&own.to_uppercase()));
    for host in
        ["10.0.0.7:7", "apps.test", "", &own.replace(".apps", "apps"), &own.replace(':', ".x:")]
    {
        assert!(is_sandboxed(host), "{host}");
    }
    assert_eq!(site(OTHER, &own, "").unwrap_err().status, 421);
    assert_eq!(site(PROGRAM, "h", "Service-Worker: script\r\n").unwrap_err().status, 403);
    assert!(site(PROGRAM, &own, "Service-Worker: script\r\n").is_ok());
}

#[test]
fn nothing_that_a_browser_would_apply_to_other_programs_leaves_a_shared_origin() {
    let site = site(PROGRAM, "h", "").unwrap();
    for (name, value) in [
        ("SET-COOKIE", "a=b"),
        ("NEL", "{}"),
        ("Clear-Site-Data", "\"*\""),
        ("WWW-Authenticate", "Basic realm=a"),
        ("WWW-Authenticate", "Bearer a=b, Basic realm=a"),
    ] {
        assert_eq!(answered(&site, &format!("{name}: {value}"), name), [""; 0]);
    }
    assert_eq!(answered(&site, "WWW-Authenticate: Bearer a=b", "www-authenticate"), ["Bearer a=b"]);
    assert_eq!(answered(&site, "Referrer-Policy: unsafe-url", "referrer-policy"), ["no-referrer"]);
}

#[test]
fn a_request_tells_a_program_no_url_and_no_cookie_of_a_shared_origin() {
    let [own, other] = [PROGRAM, OTHER].map(|it| key().credential(it).to_uppercase());
    let headers = format!(
        "Referer: http://h/{other}/\r\nX-Forwarded-Uri: /{own}/\r\nCookie: a=b\r\nOrigin: http://x\r\n"
    );
    assert_eq!(asked(PROGRAM, "h", &headers), "Origin: http://x");
    assert_eq!(asked(PROGRAM, "h", "Origin: null\r\n"), "");
}

#[test]
fn a_cookie_comes_back_only_to_the_program_that_set_it() {
    let set = |program, cookie: &str| {
        let site = site(program, &own_host(program), "").unwrap();
        answered(&site, &format!("Set-Cookie: {cookie}"), "set-cookie")
    };
    let mine = set(PROGRAM, "id=mine; dOmAiN = apps.test; Path=/a; Secure");
    assert_eq!(mine[0], format!("id=mine; Path=/{}/a; Secure", key().credential(PROGRAM)));

    let jar = [set(OTHER, "id=planted"), vec!["bare=planted".into()], mine].concat();
    let jar: Vec<_> = jar.iter().filter_map(|line| line.split(';').next()).collect();
    let header = format!("Cookie: {}\r\n", jar.join("; "));
    assert_eq!(asked(PROGRAM, &own_host(PROGRAM), &header), "Cookie: id=mine");
}

#[test]
fn a_redirect_within_the_program_gets_its_credential() {
    let (site, [own, other]) =
        (site(PROGRAM, "h:7", "").unwrap(), [PROGRAM, OTHER].map(|it| key().credential(it)));
    for (written, rewritten) in [
        ("/hi?x=/y#z", "/OWN/hi?x=/y#z"),
        ("hi", "/OWN/a/hi"),
        ("../../../hi", "/OWN/hi"),
        ("?d", "/OWN/a/b?d"),
        ("https://H:7/hi", "https://h:7/OWN/hi"),
        ("http://h:8/hi", "http://h:8/hi"),
        ("//elsewhere/hi", "//elsewhere/hi"),
        ("http://h:7/OTHER/", "http://h:7/OTHER/"),
    ] {
        let [written, rewritten] =
            [written, rewritten].map(|it| it.replace("OWN", &own).replace("OTHER", &other));
        assert_eq!(answered(&site, &format!("Location: {written}"), "location"), [rewritten]);
    }
}

proptest! {
    #[test]
    fn no_redirect_takes_the_credential_to_another_host(
        written in "(https?:|[/\\\\@:.?#\t]|h|evil|%2f|\\PC){0,7}",
    ) {
        let (site, credential) = (site(PROGRAM, "h", "").unwrap(), key().credential(PROGRAM));
        let rewritten = answered(&site, &format!("Location: {written}"), "location").remove(0);
        for page in ["http://h/", "https://h/"] {
            if let Ok(url) = Url::parse(page).unwrap().join(&rewritten) {
                prop_assert!(!rewritten.contains(&credential) || url.host_str() == Some("h"), "{url}");
            }
        }
    }
}
