package baton.server.http.exchange;

import baton.Caller;
import baton.steps.calls.BadCall;
import baton.steps.calls.CallerBytes;
import baton.steps.calls.Catalogue;
import baton.steps.calls.Endpoint;

/** The sender of a request whose token an issuer has signed. */
public final class SignedInUser {

  private final String subject;
  private final byte[] callerBytes;

  public SignedInUser(Caller caller) {
    subject = caller.subject();
    callerBytes = CallerBytes.of(caller);
  }

  public String subject() {
    return subject;
  }

  public int sizeBytes() {
    return callerBytes.length;
  }

  static BadCall unknownWorkflow(String name) {
    return BadCall.unknown("there is no workflow " + BadCall.quote(name) + " for signed-in users");
  }

  /** The call as this user's. Every call of a user passes here, so this has the last word. */
  public byte[] sign(byte[] call, Catalogue catalogue) {
    Endpoint endpoint = catalogue.open(call).endpoint();
    if (!endpoint.isSignedIn()) {
      throw unknownWorkflow(endpoint.owner().getSimpleName() + "." + endpoint.method().getName());
    }
    return CallerBytes.attach(call, callerBytes);
  }

  /**
   * The ID under which the cluster knows this user's request. So no user can name, or use up,
   * another's.
   */
  public String storedId(String id) {
    return DerivedIds.ofUser(subject, id);
  }
}
