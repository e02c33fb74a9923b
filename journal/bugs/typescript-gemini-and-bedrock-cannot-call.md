# The clients of Gemini Live and Bedrock could not call

2027-01-09. Found by an independent review.

**How it showed.** `@google/genai` said that Live needs its build for the web or for Node.js. AWS's client threw on `node:http2`.

**Cause.** The first has a build for each of those, and a third with stubs, which we took. The second asks for HTTP/2, which a program does not have.

**Fix.** A package whose `exports` name both platforms, and lead us to a file that is neither's, gets its build for Node.js. The project is then bundled a second time. [Other packages](packages-got-builds-with-other-results.md) are as before.

For AWS we weighed three ways, and built the last.

| Option | |
|---|---|
| Follow the package's `browser` field | That build reads no region or key from the environment, and the field would change many other packages. |
| A `node:http2` that speaks HTTP/1.1 | gRPC and others would find the module, and fail later and less clearly. |
| **Make `NodeHttp2Handler` a kind of `NodeHttpHandler`** | It covers all of AWS's clients. A call that streams events both ways would wait for ever, so it throws. |

**Test.** `a_package_whose_other_builds_differ_gets_the_one_for_node`, and `aws.js` in the tests of the platform, with AWS's real handler. The whole clients were run against mocks by hand, and not against the real services.

**Cost.** A program needs a new build.
