package baton.abi.codec;

import java.util.List;
import java.util.function.Supplier;

/**
 * Tells the codecs which stand-ins for the JDK's collections exist. The stand-ins write and read
 * themselves through this package, so it finds them once, as a service, rather than by name.
 */
public interface StandInProvider {
  /** Makes an empty instance of each. Stored state knows a class by its place in this list. */
  List<Supplier<? extends Encodable>> blanks();
}
