/**
 * The rules for mutable objects: what a write must do, what happens to an object that passes
 * between entities, and what an entity may hold.
 *
 * <p>In plain Java, a caller and its callee share the objects that they pass. Here they may be on
 * different machines, so the callee always gets a copy, even on the same one. To keep that from
 * showing, either the sender must have let go of the object, which then <em>moves</em>, or both
 * sides are <em>frozen</em>, and a write aborts the request instead of giving a wrong answer.
 *
 * <ul>
 *   <li>{@link baton.abi.values.Context} is what compiled code finds through its thread.
 *   <li>{@link baton.abi.values.Barriers} runs before each write.
 *   <li>{@code ValueTransfer} makes the copies, and decides what moves.
 *   <li>{@link baton.abi.values.Borrows} decides how long the rest stays frozen, and {@link
 *       baton.abi.values.PermanentFreezes} what stays so for good.
 *   <li>{@code SizeAccounting} holds each entity to its size limit.
 * </ul>
 *
 * <p>An object is <em>borrowed</em> when an entity passes it and still holds it. It is then frozen
 * for that transaction, and for good if two entities hold it at the commit. What happens to a copy,
 * such as the filling of a cache, is told to its owner ({@code BorrowNotes}).
 */
package baton.abi.values;
