/**
 * Finds changes to objects that two entities share, or that a static holds.
 *
 * <p>Each method is read once, following where its references surely come from, and summarised for
 * its callers. Where two paths disagree the knowledge is dropped, so correct programs are not
 * refused. Whatever is missed is frozen at run time, and aborts with {@code baton.Unsupported}.
 */
package baton.compiler.check.sharing;
