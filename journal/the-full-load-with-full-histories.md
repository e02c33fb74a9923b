# The full load with full histories

## The questions

[The last run at full size](the-full-load-with-histories.md) had only young histories and small heaps, because its try with old ones [brought the metadata store down](bugs/the-metadata-store-did-not-recover-from-overload.md). Since then the store's clients, its index, the admission of restores and the rules for silent anchors have changed.

1. Does the metadata store bear the load that brought it down: a rack's programs that each store a checkpoint every 2 s, among 40,000 that stream?
2. What does the loss of a rack cost when its programs have full histories, beside one whose histories are young? Does the leader keep its term?
3. Do heaps of 50 to 100 MB fail over as quickly as small ones?
4. Is every promise still kept, with the leader lost too?

One machine cannot answer these. The collapse came from the sessions of 400 nodes at once, and the 256 machines are [the fewest that carry the load](the-full-load.md#the-questions).
