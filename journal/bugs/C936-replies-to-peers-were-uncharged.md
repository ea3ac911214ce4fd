# C936: filling the index with long routes ended the nodes that served it

**Found by** a model that ran [C621's](C621-index-kept-remarks-uncounted.md) script after its fix, with remarks of 20 kB. Two of three 256 MiB nodes ended after about 40,000 routes, in both of two runs.

**Wrong guess.** I suspected the store's tails and the peers' queues. But the live heap stood at 136 MB, and then leapt. Heap dumps showed both nodes in `ReadCodec.encode`.

**Cause.** Each node was loading a switch of 22 MB into its index, and serving the same to a peer. A reply was encoded into an array that doubles and is then copied: three times its length, charged to nothing.

**The fix.** A reply is encoded in pieces, and that copy counts among all requests' reads. The index loads no device of over a thirty-second of the heap. The feed's frames and backlogs shrink with a heap under 1 GiB.

**Test.** `ReplyHeapTest` encodes half a heap. It uses the new method, so it was not run on the old code. The script with long remarks now saves all 110,000 routes.

**Cost.** Large reads of peers are refused sooner while others run, and go to the next replica. Larger devices are read from the store.
