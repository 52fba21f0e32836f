package baton.engine.batch;

import java.util.List;

/** The submissions that one worker brings to a batch, at consecutive positions. */
public record Piece(long firstPosition, List<Submission> submissions) {}
