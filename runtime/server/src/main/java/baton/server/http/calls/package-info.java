/**
 * The routes for callers. They check calls, hand them to the worker, and write its replies.
 *
 * <p>{@code CallRoutes} has the program's {@code Catalogue} turn JSON into canonical bytes, on a
 * parser thread if the body is large. A call that matches no workflow is not run, but its ID is
 * looked up, in case code from before a deploy ran it ({@code RetriesAcrossDeploys}).
 */
package baton.server.http.calls;
