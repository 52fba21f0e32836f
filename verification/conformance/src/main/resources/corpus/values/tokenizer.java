/** Baton's own StringTokenizer answers as the JDK's does. */
public class Main extends Boxes {
  @Workflow
  public static Object everyWayToSplit() {
    List<Object> seen = new ArrayList<>();
    for (String text : List.of("", "  ", "a", " a, b,,c ", ",a\uD83D\uDE00b\uD83D\uDE01,")) {
      for (String delimiters : List.of("", ",", ", ", "\uD83D\uDE00,")) {
        for (boolean returnsDelimiters : List.of(false, true)) {
          StringTokenizer tokens = new StringTokenizer(text, delimiters, returnsDelimiters);
          while (tokens.hasMoreElements()) {
            seen.add(tokens.countTokens() + ":" + tokens.nextElement());
          }
          try {
            tokens.nextToken();
          } catch (NoSuchElementException e) {
            seen.add(a().tick());
          }
        }
      }
    }
    return seen;
  }

  @Workflow
  public static Object changingTheDelimiters() {
    StringTokenizer tokens = new StringTokenizer("one two=2;three four");
    return List.of(tokens.nextToken(), tokens.hasMoreTokens(), tokens.nextToken("="), a().tick(),
        tokens.nextToken(";"), Collections.list(tokens));
  }
}
