# W7052: an output to the input port is called a loop

**Found by** a model testing the adapters on Open vSwitch.

**How it shows.** Both spines send a rack's packets out of the port that they came in by. Open vSwitch drops them there. The answer names the right flows and the right switch, with the symptom `loop`, though no packet comes back to the leaf.

**Cause.** The rule `emit_back` says so on purpose. Two bridges that point at each other are the usual loop, and on Open vSwitch it always ends like this.

**Not changed.** No other symptom is truer: no route discards the packets, and the next hop is alive. A new one would be a new value in every answer and count. docs/openflow.md now says what `loop` means there.

**Test.** `PipelineTest.aPacketThatIsNotSentBackIsInNoLoop`, which is expected to fail.
