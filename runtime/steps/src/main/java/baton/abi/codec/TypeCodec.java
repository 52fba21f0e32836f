package baton.abi.codec;

/**
 * Writes and reads the values of one class, or one constant. A tag before each value says which
 * codec it has. A value is written as a head, from which the object can be made, and then a body,
 * so that objects can refer to each other in cycles.
 */
abstract class TypeCodec {
  /** Its tag in messages. A built-in codec has the same tag in stored state. */
  int tag;

  /** Null for a built-in codec. */
  TypeDescription description;

  /** Its tag in stored state. For one of the application's, that comes from the dictionary. */
  int storedTag;

  /** Whether sharing and cycles among its values survive. */
  final boolean hasIdentity;

  /** Whether what it reads gets a mark. An old layout goes by the class as it is now. */
  boolean isMarked;

  /** Whether its class has an identity, but may have objects that were stored without one. */
  boolean mayLackIdentity;

  /** Whether its class has no identity, and its constants are written by name all the same. */
  boolean namesConstants;

  /** Whether {@link #writeBody} has anything to write. */
  final boolean hasBody;

  TypeCodec(boolean hasIdentity, boolean hasBody) {
    this.hasIdentity = hasIdentity;
    isMarked = hasIdentity;
    this.hasBody = hasBody;
  }

  /** Writes what is needed to make the object. */
  abstract void writeHead(ValueWriter out, Object value);

  abstract Object readHead(ValueReader in);

  /** Writes what can be filled in afterwards, which may lead back to the object itself. */
  void writeBody(ValueWriter out, Object value) {}

  void readBody(ValueReader in, Object value) {}
}
