/** The routes for operators, the console, and the OpenAPI description. */
package baton.server.http.admin;
