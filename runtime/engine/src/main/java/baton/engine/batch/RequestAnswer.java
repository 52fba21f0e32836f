package baton.engine.batch;

/** The reply is null if the request cannot run on this cluster. */
public record RequestAnswer(ClientRequest request, SubmissionReply reply) {}
