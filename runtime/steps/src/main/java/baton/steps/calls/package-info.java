/**
 * The border between JSON and an application's Java values.
 *
 * <p>A call is checked and turned into canonical bytes where it arrives, without running any of the
 * application. Those bytes are logged. Its transaction turns them into Java arguments, and turns
 * the result back into JSON. Start at {@link baton.steps.calls.Catalogue}.
 */
package baton.steps.calls;
