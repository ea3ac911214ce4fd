# Spreading a storm over the nodes

## The problem

On five recorders, 3.9 s of a slow question's 4.9 were outside any one request ([the run](../runs/where-the-time-goes.md#what-a-storms-questions-wait-for)). That was put down to being refused and asking again.
But the client does not ask again, beyond one more node, and only 297 questions were refused. By the code, they waited in the client:

- It chose a question's node when the question was asked, and then queued it for one of that node's 32 connections. The choice did not count that queue. So once every node had 32, each got a fifth of the rest, however slow it was.
- A queued question became overdue like any other, and after 2 s was offered to every node in turn.
- A frozen node showed only after the *usual wait*, which a storm raises to 300 ms. Other nodes then took its questions only if they were idle, for another 900 ms.

## What changed

| Change | Why |
|---|---|
| Questions wait in one queue, and get a node when one has room | A slow or frozen node holds no more than its connections' worth |
| A node's queue is weighed by how slowly it has been answering, up to eight times. That halves with each second of silence | A node that has just returned took five times as long over each question. With equal queues, so would its askers |
| A node with three questions and 60 ms of silence, beside one that replies, has stalled. Its questions are offered to idle nodes at once, and to busy ones after 300 ms | Silence does not grow with a storm, as the usual wait does |
| A node with three cores runs two questions at once when the machine is full, and not one | Recording now has [its own protection](late-marks.md#recording-wins) |

Busy nodes are spared for 300 ms because recorders stop for 100 to 200 ms to collect garbage. Moving 32 questions at each such pause would add a third to a storm's work, and they would only wait in another queue.

## Copies that nobody waited for

With all well, five recorders worked on 8,560 requests for 6,840 questions. One machine was slower, and by the code a node that is overtaken even once owes a copy, and is sent one every 20 ms until it is timely.
It now owes them only after two lapses in a row, and rests four times as long as a copy that was late took. How many of the 1,720 were such copies, and how many were hedges, was not recorded.

## Not chosen

| Option | Why not |
|---|---|
| Keep only a few questions at each node | A node would never see a flood, so it would refuse nothing, and the client's queue would have no limit |
| Ping a silent node | Under HTTP/1.1 that may take a new connection, whose handshake costs more than the question |
