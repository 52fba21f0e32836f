/** The HTTP client with which a worker calls other services. */
package baton.server.outbound;
