/**
 * Runs requests as transactions inside a unit test, with a chosen ID and time. Start at {@link
 * baton.testkit.Testkit}, which has two implementations:
 *
 * <ul>
 *   <li>{@code PlainTestkit} is the oracle that everything else is compared with. It runs the
 *       uncompiled classes, one request at a time, and shares no code with the compiler. {@code
 *       WatchingLoader} adds a call before each use of an entity's field, so that {@code Rollback}
 *       need save only the entities that a request uses, and can undo it if it aborts.
 *   <li>{@code CompiledTestkit} runs the compiled program on an {@code InProcessCluster}, in one
 *       thread and one transaction at a time. It hosts the steps as the engine does, but has no
 *       scheduler, and it checks what a runner promises its host.
 * </ul>
 */
package baton.testkit;
