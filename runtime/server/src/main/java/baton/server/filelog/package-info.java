/**
 * The log in local files, for {@code baton dev}. All streams share one sequence of segments, and
 * each append is one checksummed record that is synced before the next begins. So only the very
 * last record can be torn by a crash, and anything else that fails its checksum is damage.
 */
package baton.server.filelog;
