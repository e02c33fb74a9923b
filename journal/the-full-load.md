# The full load

2027-01-10

## The questions

The mission is 40,000 programs on 300 executors and 60 anchors, at 8 million events a second. The largest run so far had a fourteenth of that rate, and 34 programs to a link where the fleet has 2.2.
One machine cannot keep both ends of [thin links](thin-links.md) busy, and has no network between its nodes. So:

1. **A tenth.** What does an event cost each role with 2.2 programs to a link, and what gives first when the load is raised? 30 executors of four cores have their full 133 programs and 60 links each.
   Their 60 anchors then have a tenth of their load, so a second run has six anchors at their full load.
