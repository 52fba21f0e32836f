/**
 * How values pass between the Java client and a worker. Applications do not use this package.
 *
 * <p>One {@linkplain baton.description.ValueWalker walker} takes a value apart. What JSON does not
 * show travels beside it as a {@link baton.description.Description}. The receiver {@linkplain
 * baton.description.Rebuilder rebuilds} the value, walks it again, and refuses any difference. So a
 * value arrives as it was, or not at all.
 */
package baton.description;
