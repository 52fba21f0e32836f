/**
 * What compiled code pays to its {@link baton.abi.meter.Meter} for loops, calls, allocations and
 * the JDK's methods. A charge may depend only on values that the application can see, and never on
 * where an object lives, how it was decoded, or how long anything took. Otherwise a request near a
 * limit could commit in one run and abort in its replay.
 *
 * <p>Most public methods here have no caller in Java. The compiler's {@code costs.txt} names them,
 * and the compiler puts calls to them around calls to the JDK.
 */
package baton.abi.charges;
