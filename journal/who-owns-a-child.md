# Who owns a child

## The problem

An independent review lost children in three ways at 0.3.0, each under a green status:

| Steps | Result |
|---|---|
| A parent has the `researcher` child `job`, and sends `DELETE` for a `writer` of that name. | 204. The researcher answered 4, and was destroyed by the next request that reached the controller. |
| A parent removes `lead`, which had started `worker`, and starts `lead` again. | `PUT`, `DELETE` and `PUT` of `worker` got 409, 204 and 409, for good. |
| A failed parent is rescued by a fork. | `PUT /notes` got 204, and the child counted 1 after 3. |

All three had one cause. A child was found by the text `PARENT.NAME`, and its owner was a phrase in the field that is meant for recognising a repeated
`start`. A removal was a note in the *parent's* record, by name alone, and any later request took that note for an unfinished removal of whatever had the name.

## The rule

A child's record names its parent's id, its app and what the parent calls it. `Families` indexes that, and nothing else decides ownership.

- **The name in `ps` is a label.** If it is taken, the child gets its id added. So no orphan, and no program that an operator has named, can block a parent.
- **A removal is a mark on the child.** The leader finishes it by itself, leaves first, so neither an anchor's death nor a change of leader leaves half of it. The
  parent's note has only one job left, which is to turn away a late copy of an earlier `PUT`.
- **A program that remembers a child which it does not own is told so.** A fork's record lists the ids of its parent's children. A rescue adopts them, and
  the failed parent then only remembers them. Whoever remembers an orphan adopts it at its next request.

## Options

| Question | Rejected | Why |
|---|---|---|
| `DELETE` under the wrong app | 409, as `PUT` gave | It cures that script, and leaves two apps sharing one namespace for no reason. With the app in the key there is no wrong app. |
| A name that is taken | 409 | That is the second bug again after `driftwood rm lead`, or after `rm` and `start` of the parent, and for every orphan that 0.3.0 has already left. |
| `driftwood rm` of a parent | Remove its descendants too | The manual says that they outlive it, and an operator can see and remove them. Only a *program's* `DELETE` must take them, since no program could reach them afterwards. |
| A fork of a running parent | Fork the children too | Up to 256 forks, which are not of one moment: calls between them are under way. |
| The same | Start empty children, as before | The fork's memory says that the child has counted to 3. An error is better than another answer. `DELETE` lets it start afresh on purpose. |
| A rescue | Rename the children after their new parent | A program has read its name from its environment, and operators' scripts know it. |

## What was nearly missed

- **An anchor remembers where a child is,** so that calls need no controller. A parent that is retried after its rescue would have gone on calling the child through
  that anchor, and got 409 through the others. The anchor's memory is now keyed by how often the parent has ended.
- **A rescue that is thrown away.** With adoption only at the moment of the fork, `rm` of a first rescue stranded the children for good. Hence the adoption of orphans.
- **Level 1's notes may be the wrong ones.** A cluster can be stored with the first bug armed. Since a note no longer removes anything, that is harmless. The price is that
  a removal which 0.3.0 had half done is finished only by the `DELETE`'s next attempt.
- **Any caller can choose a `request`** that reads `child of 5`. A level-1 record counts as a child only if it also has `started_by`.

A request is answered only if deciding it again by the *saved* records gives the same answer. That replaced three separate checks of what had been saved.

## Cost

A request is two lookups. A start walks the family, which has at most 256 members, where it used to walk a range of names. Each tick looks only at children that are being
removed. None of this was timed: it is on no event's path.
