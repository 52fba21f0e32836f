/**
 * The application binary interface: all of Baton that compiled code and stored state can name,
 * apart from the API. A cluster's log holds compiled jars, and later versions of Baton must replay
 * them. So whatever {@code frozen-abi.txt} lists can never be removed, renamed or changed, and
 * {@code FrozenAbiTest} enforces that. The classes that are not listed there implement those that
 * are, and may change.
 *
 * <p>This package has the compiler's annotations and a few plain types. Each of its subpackages
 * uses only those before it:
 *
 * <ol>
 *   <li>{@code meter} counts a transaction's work and memory.
 *   <li>{@code journal} undoes its changes.
 *   <li>{@code codec} turns values into bytes and back.
 *   <li>{@code digest} hashes an entity as the batches of 0.4.0 do.
 *   <li>{@code values} has the barriers, and the rules for what passes between entities.
 *   <li>{@code jar} loads a compiled application.
 *   <li>{@code charges} says what loops, allocations and the JDK's methods cost.
 *   <li>{@code util} stands in for the JDK's collections.
 *   <li>{@code jdk} replaces single methods of the JDK.
 *   <li>{@code run} runs the steps.
 * </ol>
 */
package baton.abi;
