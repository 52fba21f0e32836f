package baton.cli.cluster;

import baton.command.Flags;
import baton.server.kafka.status.LogNodePorts;
import baton.server.net.Address;
import baton.server.net.PeerIdentity;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * One entry of {@code cluster.json}.
 *
 * @param pid of its latest process, or -1 if it is yet to be started
 * @param http null for a log node
 * @param address where other nodes reach it
 * @param javaOptions what was worked out for this machine
 * @param arguments those of {@code bin/baton} that start it
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
record NodeEntry(
    String name,
    String role,
    long pid,
    String data,
    String http,
    String address,
    List<String> javaOptions,
    List<String> arguments) {
  static final String WORKER = "worker";
  static final String LOG = "log";
  static final long NO_PID = -1;

  NodeEntry withPid(long newPid) {
    return new NodeEntry(name, role, newPid, data, http, address, javaOptions, arguments);
  }

  NodeEntry withJavaOption(String option) {
    List<String> options = Stream.concat(javaOptions.stream(), Stream.of(option)).toList();
    return new NodeEntry(name, role, pid, data, http, address, options, arguments);
  }

  NodeEntry withArguments(List<String> newArguments) {
    return new NodeEntry(name, role, pid, data, http, address, javaOptions, newArguments);
  }

  /** Whether another tool runs it, and has listed it only so that commands can find it. */
  @JsonIgnore
  boolean isStartedElsewhere() {
    return arguments == null;
  }

  /** The folder of the cluster that wrote this entry. */
  Path home() {
    return Path.of(data).getParent();
  }

  /** The same node in a copy of its folder, where it has yet to be started. */
  NodeEntry movedTo(Path folder) {
    String old = home() + File.separator;
    UnaryOperator<String> move =
        word ->
            word.startsWith(old) ? folder + File.separator + word.substring(old.length()) : word;
    List<String> moved = arguments.stream().map(move).toList();
    return new NodeEntry(name, role, NO_PID, move.apply(data), http, address, javaOptions, moved);
  }

  void requireFreePorts() {
    ports().forEach(port -> Flags.requireFreePorts(port, 1));
  }

  Stream<Address> ports() {
    Stream<Address> run = Stream.iterate(Address.parse(address), port -> port.plusPorts(1));
    return hasRole(LOG)
        ? run.limit(LogNodePorts.COUNT)
        : Stream.concat(
            run.limit(PeerIdentity.PORT_COUNT),
            Stream.of(Address.parse(http.replaceFirst("^https?://", ""))));
  }

  /** The argument after the first that is this flag. */
  Optional<String> valueOf(String flag) {
    return arguments.stream().dropWhile(word -> !word.equals(flag)).skip(1).findFirst();
  }

  boolean hasRole(String wanted) {
    return role.equals(wanted);
  }

  /** An argument that only this node's process has, since pids are used again after a reboot. */
  String marker() {
    return "-Dbaton.node=" + data;
  }

  /** Of a long command line the JDK gives no arguments, and only the start, where the marker is. */
  Optional<ProcessHandle> process() {
    return ProcessHandle.of(pid)
        .filter(process -> process.info().commandLine().orElse("").contains(" " + marker() + " "));
  }
}
