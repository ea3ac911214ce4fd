# C671: a full temporary folder at the first packet ended packets for good

**Found by** a model testing the agent and the clients.

**How it showed.** Every later `ended` threw `NoClassDefFoundError`, and `traffic` was complete with nothing delivered.

**Cause.** zstd-jni unpacks its library in a class initialiser, which runs once.

**Fix.** `ZstdFrames` loads it first, by a call that can be repeated, each minute. Meanwhile it writes frames of raw blocks, which every release reads. No packet is lost.

**Test.** `NoTemporaryFolderTest`.

**Cost.** Under a byte more for each packet while it lasts.
