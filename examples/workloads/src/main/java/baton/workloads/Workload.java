package baton.workloads;

import java.util.List;

/** The requests of one profile. Safe to use from many threads. */
public interface Workload {
  /** The folder under {@code examples/} that holds the application. */
  String application();

  List<SetupPhase> setup();

  /** The same call whenever it is asked for, for any index below the plan's number of requests. */
  WorkloadCall request(long index);

  /** A call that commits at any time and changes nothing. */
  WorkloadCall nothing(String id);

  /** The key of the busiest entity, at about the time of this request. */
  String hottestKey(long index);

  /** Starts keeping the receipts of one share of the requests. */
  Auditor newAuditor(DriverShare share);

  /** How many of the auditor's {@linkplain Auditor#nextView views} go beside each request. */
  default int viewsForARequest() {
    return 0;
  }

  /** A call to send once a second beside the others, or null. It changes nothing. */
  default WorkloadCall companion(long second) {
    return null;
  }
}
