package baton.engine.batch;

/** A submission for which a client is waiting. The scheduler hands the same object back. */
public interface ClientRequest {
  Submission submission();
}
