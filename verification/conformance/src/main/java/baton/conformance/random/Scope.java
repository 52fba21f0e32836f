package baton.conformance.random;

import java.util.ArrayList;
import java.util.List;

/**
 * What the code at one point may use.
 *
 * @param result the rule for what a return gives, or null where there can be no return
 * @param callCost what a call here takes from the method's budget: more inside loops
 */
record Scope(
    List<Variable> variables, boolean hasState, boolean inEntity, String result, int callCost) {
  record Variable(char symbol, String name) {}

  Scope with(char symbol, String name) {
    List<Variable> more = new ArrayList<>(variables);
    more.add(new Variable(symbol, name));
    return new Scope(more, hasState, inEntity, result, callCost);
  }

  /** The names that can stand for a symbol. An int that can be assigned can also be read. */
  List<String> namesOf(char symbol) {
    return variables.stream()
        .filter(
            variable -> variable.symbol() == symbol || symbol == 'I' && variable.symbol() == 'V')
        .map(Variable::name)
        .toList();
  }

  Scope after(String directive) {
    return switch (directive) {
      case "twice" -> new Scope(variables, hasState, inEntity, result, callCost * 2);
      case "lambda" -> without("TVW", hasState);
      // An entity's own state stays in reach, because the lambda captures only the entity.
      case "value" -> without("TVAZP", inEntity);
      default -> throw new IllegalArgumentException(directive);
    };
  }

  private Scope without(String symbols, boolean keepsState) {
    List<Variable> kept =
        variables.stream().filter(variable -> symbols.indexOf(variable.symbol()) < 0).toList();
    return new Scope(kept, keepsState, inEntity, null, callCost);
  }

  boolean allows(GrammarRule rule) {
    return (hasState || !rule.needs('s'))
        && (inEntity || !rule.needs('e'))
        && (result != null || !rule.needs('r'))
        && (!rule.needs('l') || !namesOf('T').isEmpty());
  }
}
