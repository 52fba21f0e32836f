package baton.conformance.random;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Writes the random body of one method. */
final class BodyWriter {
  private static final Pattern TOKEN =
      Pattern.compile("#(?<symbol>\\w)|@(?<directive>[a-z]+)|(@(?<binding>[A-Z]))?\\$(?<name>\\w)");
  private static final int DEEPEST_NESTING = 5;
  private static final String LOCAL_STATE =
      "final List<Integer> list = new ArrayList<>(List.of(arg)); final int[] cells = new int[4];\n"
          + "final Map<Integer, Integer> map = new TreeMap<>(); final Cell cell = new Cell();\n";

  private final Map<Character, List<GrammarRule>> grammar;
  private final RandomGenerator random;
  private final StringBuilder code = new StringBuilder();
  private int callBudget;
  private int names;

  BodyWriter(Map<Character, List<GrammarRule>> grammar, RandomGenerator random) {
    this.grammar = grammar;
    this.random = random;
  }

  /**
   * {@code owner} is workflow, entity, run, helper or stateless. An empty result is a void
   * method's.
   */
  String write(String owner, String result, List<Scope.Variable> parameters) {
    boolean isWorkflow = owner.equals("workflow");
    callBudget = isWorkflow ? random.nextInt(3, 8) : random.nextInt(1, 5);
    // Half of the workflows hold nothing mutable, so that their frames can travel.
    boolean hasState = isWorkflow ? random.nextBoolean() : !owner.equals("stateless");
    code.append(isWorkflow && hasState ? LOCAL_STATE : "");
    Scope scope = new Scope(parameters, hasState, owner.matches("entity|run"), result, 1);
    scope =
        statements(
            random.nextInt(isWorkflow ? 2 : 0, 6), expand("int $a = arg; @V$a", scope, 0), 0);
    if (owner.equals("run")) {
      callBudget += 4;
      expand("\n#Q\n#Q", scope, 0);
    }
    callBudget += 1;
    expand(result.isEmpty() ? "" : "\nreturn " + result + ";", scope, 1);
    return code.toString();
  }

  private Scope statements(int count, Scope outer, int depth) {
    Scope scope = outer;
    for (int i = 0; i < count; i++) {
      code.append('\n');
      GrammarRule rule = choose('X', scope, depth);
      Scope inner = expand(rule.text(), scope, depth + 1);
      scope = rule.needs('d') ? inner : scope;
    }
    return scope;
  }

  /** Appends the text with its tokens replaced, and returns the scope at its end. */
  private Scope expand(String text, Scope outer, int depth) {
    Scope scope = outer;
    Map<String, String> fresh = new HashMap<>();
    int copied = 0;
    for (Matcher token = TOKEN.matcher(text); token.find(); copied = token.end()) {
      code.append(text, copied, token.start());
      if (token.group("symbol") != null) {
        symbol(token.group("symbol").charAt(0), scope, depth);
      } else if (token.group("directive") != null) {
        String directive = token.group("directive");
        scope = directive.equals("end") ? outer : scope.after(directive);
      } else {
        String name = fresh.computeIfAbsent(token.group("name"), _ -> "v" + names++);
        if (token.group("binding") == null) {
          code.append(name);
        } else {
          scope = scope.with(token.group("binding").charAt(0), name);
        }
      }
    }
    code.append(text, copied, text.length());
    return scope;
  }

  private void symbol(char symbol, Scope scope, int depth) {
    List<String> variables = scope.namesOf(symbol);
    switch (symbol) {
      case '0' -> code.append(random.nextInt(10));
      case 'R' -> expand(scope.result(), scope, depth + 1);
      case 'X' -> statements(1, scope, depth);
      case 'Y' -> statements(random.nextInt(1, 3), scope, depth);
      default -> {
        if (!variables.isEmpty() && (symbol == 'T' || random.nextInt(symbol == 'I' ? 4 : 2) == 0)) {
          code.append(variables.get(random.nextInt(variables.size())));
        } else {
          expand(choose(symbol, scope, depth).text(), scope, depth + 1);
        }
      }
    }
  }

  private GrammarRule choose(char symbol, Scope scope, int depth) {
    boolean onlyLeaves =
        depth >= DEEPEST_NESTING || symbol != 'X' && random.nextInt(DEEPEST_NESTING) < depth - 1;
    List<GrammarRule> rules =
        grammar.get(symbol).stream()
            .filter(scope::allows)
            .filter(rule -> !onlyLeaves || rule.isLeaf())
            .filter(rule -> !rule.needs('c') || callBudget >= scope.callCost())
            .toList();
    int ticket = random.nextInt(rules.stream().mapToInt(GrammarRule::weight).sum());
    for (GrammarRule rule : rules) {
      ticket -= rule.weight();
      if (ticket < 0) {
        callBudget -= rule.needs('c') ? scope.callCost() : 0;
        return rule;
      }
    }
    throw new AssertionError("the tickets add up");
  }
}
