/**
 * A quiet worker's dress rehearsal, after which the JVM has compiled what a sudden load will run.
 *
 * <p>{@code Rehearsal} decides when. {@code PatternSearch} finds calls that get far on copies of
 * real entities, and {@code ScriptWriter} makes an uneven load of them. In each round, a {@code
 * ScratchCluster} of real workers starts inside this process, and {@code ScriptPlayer} sends it
 * that script over HTTP.
 *
 * <p>The JVM throws compiled code away at the first branch or class that its profile lacks. So the
 * scratch workers are the real classes on real sockets and files, and only their log is in memory.
 * Each round has a new cluster, since the first calls after a quiet time take paths of their own.
 *
 * <p>Nothing here writes to the real worker. It reads only that worker's status, its recent calls
 * and the members' disks. The scratch workers have no receiver for effects, and print nothing.
 */
package baton.server.rehearsal;
