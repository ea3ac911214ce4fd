package io.fabricwise.agent;

/**
 * Totals since an agent started, for all its devices.
 *
 * @param offeredRecords state records numbered or dropped, templates and gap records among them
 * @param gapMicros the length of recorded gaps, summed over devices and streams; a state gap counts
 *     once it has been made good
 * @param resentBytes sent again after a refusal, a timeout or a slow reply
 * @param threadCpuNanos of the agent's own threads, without the callers' and the network's
 * @param callCpuNanos of callers' threads while they record, estimated from a sample of the calls
 */
public record AgentStats(
    long offeredRecords,
    long acknowledgedRecords,
    long refusedRecords,
    long droppedRecords,
    long offeredPackets,
    long acknowledgedPackets,
    long droppedPackets,
    long gapMicros,
    long sentBytes,
    long resentBytes,
    long memoryBytes,
    long spoolBytes,
    long threadCpuNanos,
    long callCpuNanos) {}
