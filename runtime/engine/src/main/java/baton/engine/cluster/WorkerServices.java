package baton.engine.cluster;

import baton.engine.cluster.admission.AdmissionQueue;
import baton.engine.cluster.code.ProgramCache;
import baton.engine.cluster.code.ProgramListener;
import baton.engine.cluster.membership.MembershipState;
import baton.engine.cluster.pending.AskedWaits;
import baton.engine.cluster.port.ClusterMember;
import baton.engine.cluster.port.WorkerPorts;
import baton.engine.cluster.quarantine.CrashReports;
import baton.engine.cluster.storage.LocalSnapshotStore;
import baton.engine.cluster.storage.ReplyGate;
import baton.engine.cluster.support.ClusterClock;
import baton.engine.cluster.support.DeferredEvents;
import baton.engine.cluster.support.Jobs;
import baton.engine.cluster.support.Telemetry;
import baton.engine.cluster.support.WorkerClock;
import baton.engine.cluster.wire.PeerSender;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * The parts of a worker that outlive its generations. Only the classes that assemble a role see
 * this record: {@link RoleStateMachine}, {@link Generation}, {@link MemberRole} and {@link
 * LeaderRole}. They hand each part that they build just what it uses.
 */
record WorkerServices(
    ClusterMember self,
    SettingsInForce settings,
    WorkerClock clock,
    ClusterClock clusterClock,
    Telemetry telemetry,
    DeferredEvents deferred,
    Supplier<Jobs> newJobs,
    WorkerPorts ports,
    PeerSender peerSender,
    AdmissionQueue admission,
    LocalSnapshotStore localStore,
    ReplyGate replyGate,
    ProgramCache programCache,
    MembershipState membership,
    CrashReports crashes,
    AskedWaits askedWaits,
    ProgramListener programListener,
    BooleanSupplier isDeploying) {}
