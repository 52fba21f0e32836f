/** The routes for callers. They check calls, hand them to the worker, and write its replies. */
package baton.server.http.calls;
