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
fn cookies_with_the_same_path_for_the_program_have_the_same_for_the_browser() {
    let (host, own) = (own_host(PROGRAM), key().credential(PROGRAM));
    for (target, attributes, path) in [
        ("/logout", "", "/"),
        ("/", "", "/"),
        ("/logout?next=/a/b", "; Path=", "/"),
        ("/logout", "; Path=/a; Path=relative", "/"),
        ("/a/b", "; Path=/", "/"),
        ("/a/b", "", "/OWN/a"),
        ("/a/", "; Path", "/OWN/a"),
        ("/logout", "; Path=/; path=/a", "/OWN/a"),
        ("/a/b;Domain=apps.test/c", "", "/OWN/a/"),
    ] {
        let request = Request { target: target.into(), ..request(&host, "") };
        let site = Site::of(&request, PROGRAM.into(), &key(), "apps.test".parse().ok().as_ref());
        let set = answered(&site.unwrap(), &format!("Set-Cookie: a=b{attributes}"), "set-cookie");
        let path = path.replace("OWN", &own);
        assert_eq!(set[0], format!("a=b; Path={path}"), "{target} {attributes}");
        assert!(set[1].ends_with(&format!("; Path={path}; HttpOnly")));
    }
}

#[test]
fn a_cookie_comes_back_byte_for_byte_even_beside_one_that_holds_the_url() {
    let site = site(PROGRAM, &own_host(PROGRAM), "").unwrap();
    let scripts = format!("landing=/{}/", key().credential(PROGRAM));
    for cookie in [&b"name=Jos\xe9"[..], b"nameless", b"a=\"b=c\"", b"empty="] {
        let (mut answer, mut request) = (Headers::default(), Headers::default());
        answer.add("Set-Cookie", cookie);
        site.sanitize_upgrade(&mut answer);
        let kept = answer.values("set-cookie").flat_map(|it| it.split(|it| *it == b';').next());
        let kept = kept.map(|it| it.strip_prefix(b"=").unwrap_or(it)).chain([scripts.as_bytes()]);
        request.add("Cookie", Vec::from_iter(kept).join(&b"; "[..]));
        site.sanitize_request(&mut request);
        assert!(request.values("cookie").eq([cookie]), "{request:?}");
    }
}

#[test]
fn every_url_in_an_answers_head_gets_the_credential_whatever_its_encoding() {
    let (site, own) = (site(PROGRAM, "h", "").unwrap(), key().credential(PROGRAM));
    for (name, written, rewritten) in [
        ("location", &b"/search?q=caf\xe9"[..], "/OWN/search?q=caf%E9"),
        ("location", "/café".as_bytes(), "/OWN/caf%C3%A9"),
        ("location", b"ws://h/socket", "ws://h/OWN/socket"),
        ("refresh", b"5", "5"),
        ("refresh", b"0; URL = '/next' ", "0; URL = '/OWN/next' "),
        ("refresh", b"1.5,/next", "1.5,/OWN/next"),
        ("refresh", b"0;url=//elsewhere/", "0;url=//elsewhere/"),
        (
            "link",
            br#"</2>; t="\"</x>", <//far/>, </9>"#,
            r#"</OWN/2>; t="\"</x>", <//far/>, </OWN/9>"#,
        ),
    ] {
        let mut headers = Headers::default();
        headers.add(name, written);
        let mut head = Response { minor_version: 1, status: 302, reason: String::new(), headers };
        site.sanitize_answer(&mut head);
        let got = Vec::from_iter(head.headers.values(name).map(String::from_utf8_lossy));
        assert_eq!(got, [rewritten.replace("OWN", &own)]);
    }
}

#[test]
fn a_user_who_came_over_tls_is_not_redirected_to_plaintext() {
    let own = key().credential(PROGRAM);
    for (host, written, start) in [
        ("h:7", "http://h:7/x", "https://h:7"),
        ("h", "http://h/x", "https://h"),
        ("h:443", "http://h:443/x", "https://h"),
        ("h:443", "https://h:443/x", "https://h"),
    ] {
        let site = site(PROGRAM, host, "X-Forwarded-Proto: https\r\n").unwrap();
        let rewritten = answered(&site, &format!("Location: {written}"), "location");
        assert_eq!(rewritten, [format!("{start}/{own}/x")]);
    }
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

#[test]
fn a_redirect_that_has_another_programs_credential_leads_to_that_program() {
    let address = Address { name: "app/lobby".into(), ticket: Some("T".into()) };
    let by_name = Site::named(&request("h", ""), address, &key(), None).unwrap();
    let secret_url = format!("http://h/{}/x", key().credential(OTHER));
    for site in [site(PROGRAM, "h", "").unwrap(), by_name] {
        let follow = |written: &str| answered(&site, &format!("Location: {written}"), "location");
        for other in
            ["http://h/apps/app/alice/?ticket=dwt_a.b", "/programs/a/x?ticket=eyJ.b.c", &secret_url]
        {
            assert_eq!(follow(other), [other]);
        }
        for own in ["/apps/app/alice/", "/apps/app/alice/?ticket=42", "/x?ticket=dwt_a.b"] {
            assert_ne!(follow(own), [own]);
        }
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
