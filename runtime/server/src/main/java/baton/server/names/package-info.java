/** Looks up host names for the whole process, so that a failing name server stops nothing. */
package baton.server.names;
