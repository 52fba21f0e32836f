package baton.engine.cluster.scheduling;

/**
 * How far the whole cluster has got, as its leader knows.
 *
 * @param ranPosition the requests before it have run, whether or not they are committed
 * @param committedPosition every position before it is committed or void
 * @param hasUncommitted whether any position has been given out and is neither
 * @param allowsCut during a replay, a snapshot is cut only where the workers wait for one
 * @param needsCut whether work has stopped, or soon will, until a snapshot is started
 * @param isAllInSnapshot whether a committed snapshot holds every position that was given out
 */
public record OrderProgress(
    long ranPosition,
    long committedPosition,
    boolean isReplaying,
    boolean hasUncommitted,
    boolean allowsCut,
    boolean needsCut,
    boolean isAllInSnapshot) {}
