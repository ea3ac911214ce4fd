# C6504: a question about three hours ago read every switch from the store

**Found by** a model that looked for questions which leave the index, at 7e1790c.

**How it showed.** A healthy pair took 310 reads and 24 ms, for 2 and 3.5 about five minutes ago. The index was nearly empty.

**Cause.** It was trimmed by age: to 20 minutes, or 80 for the switches that questions had used.

**Fix.** It is trimmed only until half of its limit is free, beginning with the devices that questions need least. Those that they need most keep their whole past in up to a quarter. Two things had rested on the age:

- The check for an incarnation that a home may have missed looked back 22 minutes, and so had never covered the 80. The index now drops whatever precedes a skipped number, and serves the device from then on, where it refused it for those 22 minutes.
- A snapshot held 100 devices whatever their size. It now ends when it is full, and the rest are asked for at once.

**What was left.** The first patch let devices keep their past in half of the limit, on top of the others' 20 minutes. At the full load, where those take about half, that would have set switches aside to keep the spines' past.

**Tests.** `ForwardingIndexTest.theIndexKeepsItsPastWhileItHasRoom` and the two after it; `FeedTest.theIndexIsNotTrustedWhereItsHomeMayHaveMissedAnIncarnation`. In the script a healthy pair then took 4 reads and 4.7 ms for either span.

**Cost.** The index now grows to a twelfth of the heap on any fabric that runs long enough. A device that is read from the store, as after a restart of every node, begins with 20 minutes.
