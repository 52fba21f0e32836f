package baton.simulator.cluster;

import static baton.simulator.cluster.EventLoop.MILLI;
import static baton.simulator.cluster.EventLoop.SECOND;

import java.util.List;

/** The single faults whose cost {@link OutageSimulation} measures. Most last for its whole run. */
public enum Outage {
  KILL_WORKER,
  KILL_LEADER,
  FREEZE_WORKER,
  FREEZE_LEADER,
  /** Nothing reaches it from the other workers. */
  ONE_WAY_TO_WORKER,
  ONE_WAY_TO_LEADER,
  ONE_WAY_FROM_WORKER,
  ONE_WAY_FROM_LEADER,
  ONE_WAY_BETWEEN_TWO,
  /** One path holds its packets back for 600 ms, as TCP does after two losses. */
  STALLED_PATH,
  SPLIT_OFF_MINORITY,
  SPLIT_OFF_MINORITY_WITH_LEADER,
  /** The side with the leader and most workers cannot reach the log. */
  SPLIT_OFF_MAJORITY_AND_LEADER_FROM_LOG,
  SPLIT_OFF_MAJORITY_FROM_LOG,
  CUT_WORKER_FROM_LOG,
  CUT_LEADER_FROM_LOG,
  /** Its round trips take 20 ms longer. */
  DELAY_WORKER,
  DELAY_LEADER,
  /** One zone of three loses power. */
  LOSE_ZONE,
  LOSE_ZONE_WITH_LEADER,
  /** Every worker loses power, and starts again at once. */
  RESTART_ALL;

  private static final long FOR_GOOD = 3_600 * SECOND;

  /** The machines are in the order of the roster, so the first leads. */
  void inflict(SimulatedCluster cluster, List<SimulatedMachine> all) {
    SimulatedMachine leader = all.getFirst();
    SimulatedMachine worker = all.getLast();
    int minority = (all.size() - 1) / 2;
    List<SimulatedMachine> firstFew = all.subList(0, minority);
    List<SimulatedMachine> lastFew = all.subList(all.size() - minority, all.size());
    switch (this) {
      case KILL_WORKER -> worker.stop();
      case KILL_LEADER -> leader.stop();
      case FREEZE_WORKER -> worker.process().orElseThrow().freeze(FOR_GOOD);
      case FREEZE_LEADER -> leader.process().orElseThrow().freeze(FOR_GOOD);
      case ONE_WAY_TO_WORKER -> cut(cluster, all, List.of(worker));
      case ONE_WAY_TO_LEADER -> cut(cluster, all, List.of(leader));
      case ONE_WAY_FROM_WORKER -> cut(cluster, List.of(worker), all);
      case ONE_WAY_FROM_LEADER -> cut(cluster, List.of(leader), all);
      case ONE_WAY_BETWEEN_TWO -> cut(cluster, List.of(all.get(1)), List.of(all.get(2)));
      case STALLED_PATH -> cluster.network.cut(all.get(1), all.get(2), 600 * MILLI, true);
      case SPLIT_OFF_MINORITY -> split(cluster, all, lastFew);
      case SPLIT_OFF_MINORITY_WITH_LEADER -> split(cluster, all, firstFew);
      case SPLIT_OFF_MAJORITY_AND_LEADER_FROM_LOG ->
          split(cluster, all, lastFew).forEach(Outage::cutFromLog);
      case SPLIT_OFF_MAJORITY_FROM_LOG -> split(cluster, all, firstFew).forEach(Outage::cutFromLog);
      case CUT_WORKER_FROM_LOG -> cutFromLog(worker);
      case CUT_LEADER_FROM_LOG -> cutFromLog(leader);
      case DELAY_WORKER -> worker.lagMicros = 10 * MILLI;
      case DELAY_LEADER -> leader.lagMicros = 10 * MILLI;
      case LOSE_ZONE ->
          loseZoneOf(
              all.stream().filter(each -> !each.zone.equals(leader.zone)).findFirst().orElseThrow(),
              all);
      case LOSE_ZONE_WITH_LEADER -> loseZoneOf(leader, all);
      case RESTART_ALL -> {
        all.forEach(SimulatedMachine::stop);
        all.forEach(SimulatedMachine::start);
      }
    }
  }

  private static void cut(
      SimulatedCluster cluster, List<SimulatedMachine> senders, List<SimulatedMachine> receivers) {
    for (SimulatedMachine from : senders) {
      receivers.forEach(to -> cluster.network.cut(from, to, FOR_GOOD, false));
    }
  }

  /** Returns the other side. */
  private static List<SimulatedMachine> split(
      SimulatedCluster cluster, List<SimulatedMachine> all, List<SimulatedMachine> side) {
    List<SimulatedMachine> others = all.stream().filter(each -> !side.contains(each)).toList();
    cut(cluster, side, others);
    cut(cluster, others, side);
    return others;
  }

  private static void cutFromLog(SimulatedMachine machine) {
    machine.cutFromLogUntil = FOR_GOOD;
  }

  private static void loseZoneOf(SimulatedMachine one, List<SimulatedMachine> all) {
    for (SimulatedMachine machine : all) {
      if (machine.zone.equals(one.zone)) {
        machine.stop();
        machine.isPowered = false;
      }
    }
  }
}
