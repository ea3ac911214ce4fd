# W132: `impact` of a quarantine claimed an outage's packets

**Found by** a model testing the answers.

**How it showed.** An idle host's quarantine was given all 400,000 packets of a blackhole upstream.

**Cause.** A standing spell has a leak wherever its headers die, and each leak was given all its switch's drops.

**Fix.** In a change's part, a standing spell leaves out the leaks at another spell's sites, and the intervals whose drops it shares with one.

**Tests.** `SharedDropsTest.aQuarantineIsGivenNoneOfAnOutagesPackets`, seen to fail without the fix.

**Cost.** Its own drops in those intervals are not counted.
