package baton.workloads.profiles;

import baton.workloads.ChainsWorkload;
import baton.workloads.LoopsWorkload;
import baton.workloads.Tpcc;
import baton.workloads.Transfers;
import baton.workloads.Workload;
import baton.workloads.WorkloadSize;
import baton.workloads.tickets.Tickets;
import java.util.Arrays;
import java.util.Locale;
import java.util.function.Function;

/** Every workload that the benchmark knows, by name. */
public enum Profile {
  CHECKOUT(size -> new Tickets(size, Tickets.Style.CHECKOUT, 30)),
  UNIFORM(size -> new Tickets(size, Tickets.Style.CHECKOUT, 0)),
  ALL_HOT(size -> new Tickets(size, Tickets.Style.CHECKOUT, 100)),
  EXPRESS(size -> new Tickets(size, Tickets.Style.EXPRESS, 30)),
  PICK(size -> new Tickets(size, Tickets.Style.PICK, 30)),
  STADIUM(size -> new Tickets(size, Tickets.Style.STADIUM, 30)),
  CHECKOUT_WITH_LONG(size -> new Tickets(size, Tickets.Style.CHECKOUT_WITH_LONG, 30)),
  READ_STORM(size -> new Tickets(size, Tickets.Style.READ_STORM, 30)),
  CHAINS(ChainsWorkload::new),
  LOOPS(size -> new LoopsWorkload(size, 100, 1_000)),
  LOOPS_100(size -> new LoopsWorkload(size, 100, 100)),
  LOOPS_1000(size -> new LoopsWorkload(size, 1_000, 1_000)),
  TRANSFERS(size -> new Transfers(size, "transfer", false)),
  TRANSFERS_SETTERS(size -> new Transfers(size, "transferWithSetters", false)),
  TRANSFERS_BOTH_ZIPF(size -> new Transfers(size, "transfer", true)),
  TPCC(Tpcc::new);

  private final Function<WorkloadSize, Workload> maker;

  Profile(Function<WorkloadSize, Workload> maker) {
    this.maker = maker;
  }

  public static Profile named(String name) {
    return Arrays.stream(values())
        .filter(profile -> profile.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("the profiles are " + Arrays.toString(values())));
  }

  public Workload workload(WorkloadSize size) {
    return maker.apply(size);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
