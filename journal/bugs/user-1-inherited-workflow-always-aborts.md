# An inherited workflow compiled, and aborted at every call

**Found by** an independent test from a user's side, `user-1`.

**How it showed.** A workflow was pulled up into a base class that is not public, or overridden with a narrower type.
The deploy was accepted, and each call gave `baton.Unsupported: Order.approve was left out`.

**Cause.** A client's call is a virtual one, and in these cases selects a bridge method that javac puts in the subclass.
`Reachability` rooted only the marked method and an entity's written methods, so the bridge became an abort. So did a default method that overrides a workflow.

The same mistake was in two more places. `Testkit.plain` took a bridge's erased types for the workflow's, or did not find the workflow.
The Java client refused a reference to an override that does not repeat `@Workflow`.

**Fix.** An instance workflow is rooted as a virtual call, on every class that is instantiated. Rooting all bridges instead would have missed the default methods.
The testkit finds the most derived marked declaration, as a worker does, and the client accepts whatever overrides one.

**Tests.** `InheritedWorkflowsTest` has eleven shapes, plain and compiled, of which ten failed before. `WorkflowReferenceTest` failed for the client.

**Cost.** None, and no format changes. Code that is deployed already needs a deploy to get its bridges.
