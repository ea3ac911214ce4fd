# The old index serves until the new one has the device

## The problem

A rack in a new /8 changes the index's filter, and only a new dictionary frees the numbers of routes that are gone. Either emptied the whole index. By the code, every question then read its switches from the store until
6,000 devices had been loaded again, which takes each home about ten seconds of a core. News from a home that had already changed its filter was passed over too. No run had met this: the scenarios list every rack at the start.

## The options

These were judged on paper.

| Option | Verdict |
|---|---|
| Read only the new block into each device's tables | No help with the dictionary, and tables take records only in stream order |
| A filter of every block that ever had a rack | It never shrinks, and all nodes agree. But one mistyped prefix would fill the index with busy routes for good |
| A filter and a dictionary for each device, in one index | The budget would have to know when the last user of a dictionary has gone |
| **Two indexes for two minutes** | Chosen |

Each device keeps its place in the replaced index, and takes news there for as long as that joins on. It leaves once it follows in the new one. A node takes news from any home whose filter includes its own.
`FeedTest.aDeviceIsServedAllThroughAChangeOfFilter` shows that no tick goes unserved, whether the home or the follower changes first.

## Costs, and what is left

For two minutes the heap has two dictionaries. A new index begins with 20 minutes of each device. When a block's last rack has been gone for 20 minutes the filter narrows, each node in its own minute, and a wider one cannot follow a narrower home. So that still sends questions to the store for up to a minute.

## No question waits for the feed

A device's monitor was held while its news waited for the index's locks, and while a question searched or indexed one of its tables. Every question asks for some hundreds of devices' words under that monitor. On five machines it was 9% of the questions' lock waits in the slowest storm.
It now guards only the head, and questions share a read lock on the tables. News goes to the index first and to the head last, since a word that is ahead of the index would send a question to the store.

## A home that falls silent

This was on the list of ways out of the index, and was left as it is. The next holder tells of the devices after 0.5 s, and the old word lasts for 1.5. On five machines at the full load, questions made 1.8 rounds through a kill and a pause, as they did before.
