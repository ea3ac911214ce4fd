# Sweeps stopped in silence

**Found by** a model reviewing release 0.1.0.

**How it showed.** One lost reply stopped sweeps for good. So did a stream of 130 million records.

**Cause.** Upkeep's calls had no time limit, since a scan may take hours. And their `ObjectMapper` read no string of over 20 million characters.

**Fix.** A node sends a blank every second while it works, and the caller gives up after 15 s of silence, logs it and tries again. Strings have no
limit. The script for the long stream builds a call whose fields have since changed, so `NodesTest` has it again.

That sweeps lengthen under an unbroken peak is not mended: it needs a faster mark.

**Tests.** `NodesTest`.

**Cost.** None known.
