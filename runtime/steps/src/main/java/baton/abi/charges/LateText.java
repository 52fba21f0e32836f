package baton.abi.charges;

import baton.abi.meter.Meter;
import baton.abi.values.Context;
import java.time.temporal.TemporalAccessor;
import java.util.Arrays;
import java.util.Collection;
import java.util.Date;
import java.util.Iterator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Charges for the parts of one text that are known only once the JDK asks for them. A {@code
 * toString} may return a long text for nothing, and a format may ask for it any number of times.
 */
public final class LateText {
  private static final Pattern SPECIFIER =
      Pattern.compile("%(?:0*(\\d{1,9})\\$)?+([-#+ 0,(<]*+)[.\\d]*+([tT]?.)");

  private static final Pattern LIST_ELEMENT =
      Pattern.compile(",\\s*+list\\s*+[,}]", Pattern.CASE_INSENSITIVE);

  private long characters;

  private LateText() {}

  static Object forFormat(Object format, Object arguments) {
    if (!(format instanceof String pattern && arguments instanceof Object[] all)
        || Arrays.stream(all).noneMatch(LateText::isOpaque)) {
      return arguments;
    }
    LateText whole = new LateText();
    Object[] paying = Arrays.copyOf(all, all.length, Object[].class);
    int next = 0;
    int index = -1;
    for (Matcher found = SPECIFIER.matcher(pattern); found.find(); ) {
      String conversion = found.group(3);
      if (!"%n".contains(conversion) && !found.group(2).contains("<")) {
        index = found.group(1) == null ? next++ : Integer.parseInt(found.group(1)) - 1;
      }
      if (conversion.equalsIgnoreCase("s")
          && index >= 0
          && index < all.length
          && isOpaque(all[index])) {
        boolean wasRaised = paying[index] instanceof Part part && part.isRaised;
        paying[index] = new Part(whole, all[index], wasRaised || conversion.equals("S"));
      }
    }
    return paying;
  }

  /** Returns the arguments of a {@code MessageFormat}, made to pay. */
  public static Object forMessage(Object format, Object arguments) {
    if (format instanceof String pattern && LIST_ELEMENT.matcher(pattern).find()) {
      return arguments; // That kind of element needs the list itself.
    }
    LateText whole = new LateText();
    return arguments instanceof Object[] all
        ? Arrays.stream(all)
            .map(each -> isOpaque(each) ? new Part(whole, each, false) : each)
            .toArray()
        : arguments;
  }

  /** Returns the parts for {@code String.join}, made to pay if the application supplies them. */
  public static Object forJoin(Object delimiter, Object parts) {
    if (!(parts instanceof Iterable<?> own)
        || (parts instanceof Collection && LibrarySizes.isLibrary(parts))) {
      return parts;
    }
    LateText whole = new LateText();
    Iterable<Object> paying =
        () ->
            new Iterator<>() {
              private final Iterator<?> rest = own.iterator();

              @Override
              public boolean hasNext() {
                return rest.hasNext();
              }

              @Override
              public Object next() {
                Object part = rest.next();
                whole.add(LibrarySizes.count(delimiter) + LibrarySizes.count(part));
                return part;
              }
            };
    return paying;
  }

  /** The others can be measured beforehand, or have conversions that need the value itself. */
  private static boolean isOpaque(Object argument) {
    return switch (argument) {
      case null -> false;
      case TemporalAccessor _, Number _, Date _, Character _, Boolean _ -> false;
      case CharSequence _ -> !LibrarySizes.isLibrary(argument);
      default -> true;
    };
  }

  /** The whole is charged when it has been made, so this only requires room. */
  private void add(long count) {
    characters += count;
    Context.current().meter.requireRoom(characters);
  }

  private static final class Part {
    private final LateText whole;
    private final Object value;
    private final boolean isRaised;

    Part(LateText whole, Object value, boolean isRaised) {
      this.whole = whole;
      this.value = value;
      this.isRaised = isRaised;
    }

    @Override
    public String toString() {
      String text = value.toString();
      Meter meter = Context.current().meter;
      whole.add(LibrarySizes.count(text));
      meter.spendTicks(isRaised && text != null ? Cases.ticksToGrow(text) : 0);
      return text;
    }

    /** For a %h of the same argument. */
    @Override
    public int hashCode() {
      return value.hashCode();
    }

    @Override
    public boolean equals(Object other) {
      return this == other;
    }
  }
}
