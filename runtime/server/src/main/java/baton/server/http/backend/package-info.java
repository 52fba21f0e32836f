/** What the HTTP API needs from its worker. */
package baton.server.http.backend;
