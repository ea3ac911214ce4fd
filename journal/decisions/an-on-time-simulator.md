# A simulator that is on time

## The problem

At half of oncall.yaml's load the simulator took 7 cores and ended 10 to 54 s behind, where a run may be 3. So the main job could not hold, whatever the recorders did.

## Why it fell behind

The runs reported one figure for traffic and changes together. But some had recorded all that was offered, and still only 12 to 16 of 20 million packets a second. So the packets were never offered.

Each sending thread had a fixed share of 5 million packets a second, which allows 200 ns for a packet. On a full machine one took 180 ns of CPU, and the thread also waited for a core.
A thread with no room to spare never makes up what it has lost. Each now has 4 million, of cheaper packets.
