# C62: after two lost disks, an older feed took a round for each quiet device

**Found by** a model comparing the fix to [L47](L47-progress-after-two-lost-disks.md) with the code before it.

**How it showed.** On a cluster that had once lost two disks, `record` took 50 s for an hour-old feed of 2,000 devices, where it had taken 19 s. The machine was busy.

**Cause.** Since that fix, each request of such a feed has its leading progress lines refused, and is sent again. For each refused line the loader asked the peers where its stream ends, one device after another.
That is up to 1,024 rounds in a request, so between distant nodes it could outlast the request's minute every time.

**Fix.** One round asks for all the refused devices of a frame. One that it leaves uncertain is asked for alone, as before. The same feed then took 17 s.

**Test.** `ManyDevicesTest.refusingThemAll*`.

**Cost.** One more round if the first settles nothing.
