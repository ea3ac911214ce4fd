# C6505: an emptied disk beside a dead node stopped all answers

**Found by** a model that emptied a disk while another node was down. At 10 to 30 questions a second, 655 were refused in 30 s.

**Cause.** `Refresher` took a node that is up for one that can bear witness. Each check waited out its 4.5 s for a vote that needed the dead node, and held a question's thread meanwhile.

**Fix.** Pings name the shards on which their sender cannot become a witness until an absent node returns, whether its disk is empty, it has crashed or its machine has booted. A check of such a device ends at once, with no survey.

**What failed.** The prototype read the reason `disk` from the sentences for `status`, which covers one case and the whole node. The first rewrite said it in the survey's reply. Checks then waited for that reply from a cold, busy node, and questions were still refused.

**Tests.** `ByShardTest.aCheckDoesNotWait*`. [C8205](C8205-tails-went-back-and-forth-beside-an-emptied-node.md) is the rest of this case.

**Cost.** A check that cannot succeed no longer fetches what is in flight. Its devices were uncertain before, too.

**The script again.** On eight idle cores none was refused, and the median wait was 55 to 100 ms. On cores that other work had overloaded, 46 were refused in the 30 s.
