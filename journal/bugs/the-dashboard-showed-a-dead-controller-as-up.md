# The dashboard showed a dead controller as up

**How it showed.** An independent review killed the controller that served the page. A red line appeared, above green badges and "controller-0 up". Nothing led to the other controller.

**Cause.** A failed refresh added its error and left the rest of the page alone. No answer of the API said where another controller listens, and the leader did not know.

**Fix.** [What is old says so](../what-a-page-knows.md), in grey and with its controls off. A follower's greeting has its API's URL, `nodes` shows it as `api_url`, and the banner links to it. The other controller asks for the token again.

**Test.** `the_dashboard_of_a_replicated_cluster_marks_what_it_no_longer_knows`.
