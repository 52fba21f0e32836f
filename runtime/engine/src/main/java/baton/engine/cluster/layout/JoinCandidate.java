package baton.engine.cluster.layout;

import baton.engine.cluster.port.ClusterMember;
import baton.steps.bytes.Tag;
import java.util.BitSet;

/**
 * A worker that asks to join.
 *
 * @param onDisk the partitions that it could bring up to date from the log alone
 * @param isCold whether its process has never served, so that its code is not yet compiled
 */
public record JoinCandidate(
    @Tag(1) ClusterMember member, @Tag(2) BitSet onDisk, @Tag(3) boolean isCold) {}
