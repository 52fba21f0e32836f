/**
 * Backups. One is a folder of files that never change, and a listing of them that is replaced last.
 * Nothing in it depends on where the log kept a record, so it can fill any other log.
 */
package baton.server.backup;
