# The anchor changed what cookies and redirects mean

## How we knew

An independent review ran a login and a logout under `--domain`. After the logout the program was still sent both cookies. It also
redirected to `/search?q=caf\xe9`, as Node.js writes an `é`, and the user landed on "no program has this URL".

## The rule

The program believes that it is at `/`. Whatever two things are the same to it must be the same to the browser, and heads are bytes, not text.
Reading the rest of `site/` with that rule found more:

| What the program did | What happened | Now |
|---|---|---|
| Set a cookie with `Path=/`, and deleted it with no `Path` | The browser's default path was `/CREDENTIAL`, so it was another cookie. | The anchor works out the default path from the program's own URL, and always writes `Path`. |
| Gave `Path` twice, or one with no `/` | As above. | The last one counts, as in RFC 6265. |
| Set a cookie that is not UTF-8, or has no name | It came back with U+FFFD in it, or never. | Bytes throughout. |
| Had a page whose script put `location` in a cookie | The header held the credential, so all of `Cookie` was removed, with the login. | Cookies are judged one by one. A script's has no signature. |
| Redirected to bytes that are not UTF-8 | No credential. | Such bytes are escaped first, as browsers do. |
| Redirected to `http://HOST/x` behind TLS, as Starlette does for a missing slash | The user was sent to plaintext, with the credential. | The scheme follows `X-Forwarded-Proto`, which the anchor vouches for. |
| Redirected to `https://HOST:443/x` or `ws://HOST/x`, or used `Refresh` or `Link` | No credential. | Rewritten. |

## What we did not do

- **Mapping `/` to `/CREDENTIAL`** would also have made the two spellings agree. But `__Host-` cookies must have `Path=/`.
- **`Clear-Site-Data` is still removed.** For cookies it clears the whole registered domain, and so other programs'. The anchor could expire
  the cookies that the request carried, but it does not know their paths, and half a logout is worse than a documented none.
- A cookie that 0.3.0 set with no `Path` lies under `/CREDENTIAL` until it expires, or until `rotate-url`.
