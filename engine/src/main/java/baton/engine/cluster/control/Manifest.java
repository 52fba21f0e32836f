package baton.engine.cluster.control;

import baton.engine.batch.Batch;
import baton.engine.cluster.format.Filing;
import baton.steps.Limits;
import java.util.List;

/**
 * A batch exists if and only if its manifest counts.
 *
 * @param settledPosition how far the leader had settled when it wrote this, at most to its end
 * @param settledDigest the sum of all digests up to there, which a replay must arrive at too
 */
public record Manifest(
    Batch.Span span,
    long endPosition,
    Limits limits,
    List<Filing> pieces,
    long settledPosition,
    long settledDigest)
    implements Entry {}
