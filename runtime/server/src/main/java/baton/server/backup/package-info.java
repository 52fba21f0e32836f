/**
 * Backups. One is a folder of files that never change, and a listing of them that is replaced last.
 * Nothing in it depends on where the log kept a record, so it can fill any other log.
 *
 * <p>A {@code BackupStore} is a folder or a bucket. A restore writes the chunks of a backup into an
 * empty log, with no members.
 */
package baton.server.backup;
