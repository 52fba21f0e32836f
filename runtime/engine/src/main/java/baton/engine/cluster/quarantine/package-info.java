/**
 * Keeps a poison request, which crashes the worker that runs it, from doing so for ever. Such a
 * request is never committed, but its client sends it again.
 *
 * <p>Each worker's {@code CrashReports} knows which requests were running when its process or its
 * scheduler last stopped. The leader's {@code QuarantineCoordinator} judges those reports and logs
 * the result, before a generation runs its first batch. Each member's {@code QuarantineView} then
 * has the listed requests refused for their terms, and holds back those that take much memory while
 * a report may be missing.
 */
package baton.engine.cluster.quarantine;
