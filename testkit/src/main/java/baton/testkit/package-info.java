/**
 * Runs requests as transactions inside a unit test, with a chosen ID and time. Start at {@link
 * baton.testkit.Testkit}. The plain kind is the oracle that everything else is compared with.
 */
package baton.testkit;
