/**
 * Keeps a poison request, which crashes the worker that runs it, from doing so for ever. Such a
 * request is never committed, but its client sends it again.
 *
 * <p>Each worker's {@code CrashReports} knows which requests were running when its process or its
 * scheduler last stopped. The leader's {@code QuarantineCoordinator} judges those reports and logs
 * the result, before a generation runs its first batch. Each member's {@code QuarantineView} then
 * has the listed requests refused for their terms, and holds back those that take much memory while
 * a report may be missing.
 *
 * <p>Each thread records in a mapped file which request it is running. A request that holds its
 * thread is named in the worker's pongs, so its peers report it, and in the end it stops that
 * process ({@code VisitWatch}). If running a request throws an error such as {@code
 * OutOfMemoryError}, only the generation ends. So it does if a digest fails to encode an entity.
 * That worker then checks the class after each request, and aborts one that would leave it
 * unstorable.
 */
package baton.engine.cluster.quarantine;
