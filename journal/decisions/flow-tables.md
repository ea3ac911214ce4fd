# Putting an OpenFlow pipeline into the standard forwarding rules

Diagnosis knew one switch: ACL, rewrite, three route tables, groups. An OpenFlow switch has up to 255
tables, each with its own priorities over all fields, and matches on the input port.

## Options

**Compose the tables in the adapter** into `acl`, `rewrite` and `route` entries. It needs no change to
diagnosis. I rejected it on paper, without building it, for three reasons:

- Replay of an app with no rules can only bring back tuples that once existed. Undoing a drop in table 0
  uncovers products of later tables that were never composed, so the undo would seem to cure nothing.
- One change to a catch-all rewrites a cross product, at 25,000 changes a second.
- The `route` table goes by the destination's length alone, so it cannot say "from this source, go there".

**A `flow` relation in the standard program**, one tuple for each entry. An undo is then exact, and a
change costs one record. To keep it free for the other switches, it is entered only through a route
whose action is `flows`. Diagnosis gained the relation's name in three lists. This is what we have.

## The input port

A trace visits each (switch, headers) once. Adding the previous hop to that key would run a rack's switch
once for each of its uplinks, everywhere. So the sender puts its name into the header space, and only flow
tables do. The price: `in_port` for a neighbour without flow tables is unmodelled.

I first left out that a switch drops what it would send out of the rack port that it came in by. The
comparison with `ofproto/trace` failed on that within its first rule set. With a rewrite into the source's
rack, we would have called a dropped packet delivered. It was the only fault of the model that the
comparison found; its other failures were in the test's reading of the trace.

## Unmodelled is a third outcome

Treating it as loss blames innocent lines, and treating it as delivery hides faults. It is kept out of the
failing branches, and its switch goes into `missing`.

A replay that ends in an unmodelled entry counts as ending the loss, unconfirmed. Otherwise the commonest
real case, a drop above a `NORMAL` flow, would name nothing. But then undoing an innocent `goto_table` also
"cures" by falling to `NORMAL`, so such an undo is dropped when another really delivers.

The header has no protocol. Adding one would split every trace for the sake of one adapter, so a port
stands for TCP, a drop on a UDP port is taken at its word, and other protocol matches are unmodelled.
`icmp,actions=drop` therefore gives `unknown`, which is the weakest spot.

Rules fire by recursion, four firings a table. A test with 254 tables overflowed the stack, so the limit is 40.
