package baton.compiler.diagnostics;

/** What an application may not do. Codes never change; docs/programming-model.md lists them. */
public enum Rule {
  MUTABLE_STATIC(
      "B001",
      "Every worker has its own copy of a static, which is neither stored nor undone.",
      "Keep changing state in an entity. Make a constant final, and never change what it holds."),
  STATIC_INITIALISER(
      "B002",
      "A static initialiser runs once on each worker, outside any request.",
      "Do this in a workflow. A static may hold an entity's key, but not the entity."),
  THREADS(
      "B003",
      "A request runs as one sequence of steps, on several machines, and is already isolated.",
      "Use plain sequential code. No locks are needed."),
  INPUT_OUTPUT(
      "B004",
      "A step may run many times, on any worker, and effects outside entities cannot be undone.",
      "Pass data in as arguments, return it as the result, and let the client do the I/O."),
  CLOCK(
      "B005",
      "Each worker and each replay would read a different time.",
      "Use Request.time(), as in LocalDate.ofInstant(Request.time(), ZoneOffset.UTC)."),
  RANDOMNESS(
      "B006", "Each worker and each replay would draw different numbers.", "Use Request.random()."),
  REFLECTION(
      "B007",
      "The compiler must see every call and every field, to split and undo them.",
      "Call the code directly, through an interface or a switch."),
  IDENTITY(
      "B008",
      "An object's identity hash differs on every worker and every replay.",
      "Make the class a record, or give it equals, hashCode and toString."),
  ENVIRONMENT(
      "B009",
      "The answer depends on the machine, and a request must mean the same on all of them.",
      "Pass the value as an argument, or keep it in an entity."),
  UNSUPPORTED_LIBRARY(
      "B010",
      "Baton runs only code that it knows to be repeatable, bounded and possible to undo.",
      "Use the application's own classes, or the JDK's strings, numbers, time and collections."),
  ENTITY_KEY(
      "B011",
      "The key decides where an entity is created, before its constructor runs.",
      "Make String key the first parameter, and pass it as it is to super(...) or this(...)."),
  ENTITY_FIELD(
      "B012",
      "An entity's fields are stored, and restored on other machines.",
      "Store values, arrays, collections, records, plain classes or entities, and rebuild the rest."),
  WORKFLOW(
      "B013",
      "Clients name a workflow by class and method, and an entity by its key.",
      "Put @Workflow on a public static method, or on a public method of an entity."),
  JSON_FORM(
      "B014",
      "Clients send arguments, and get results, as JSON.",
      "Use numbers, strings, enums, time values, records, plain classes, collections or entities."),
  DUPLICATE_NAME(
      "B015",
      "Clients and stored data use simple names, so each must mean one thing.",
      "Rename one of them."),
  SHARED_STATE(
      "B016",
      "Two entities may be on different machines, so they cannot share an object that changes.",
      "Let the owner make the change in a method of its own, or change a copy."),
  CANNOT_SPLIT(
      "B017",
      "The compiler cannot turn this code into steps with the same meaning.",
      "Move this code into a smaller method of its own."),
  INITIALISER_ORDER(
      "B018",
      "What each of them sees depends on which class the first request happens to use.",
      "Move the fields that one of them needs into a class of their own, or use a method."),
  OPT_IN(
      "B019",
      "Baton keeps timers and effects in the state of an entity, and supplies the methods for them itself.",
      "Put Timed, Sender and Deletable on entity classes and Effect on records, and leave their default methods alone."),
  DELETABLE_REFERENCE(
      "B020",
      "The reference would be left dangling when that entity is deleted.",
      "Store its key, and look it up with Entity.find."),
  READ_ONLY(
      "B021",
      "A read is not logged, so it can change nothing, and has no ID and no random numbers.",
      "Remove readOnly, or move this into another workflow."),
  WAIT(
      "B022",
      "A waiting run is stored as its wait's name and its variables, and goes on in a later transaction.",
      "Keep only storable values across a wait, and let a condition only read the run's own fields and variables."),
  STRING_IDENTITY(
      "B023",
      "A string is copied when it is stored or sent, so nothing says if equal ones are one object.",
      "Use equals, or Objects.equals if either may be null."),
  MIGRATION(
      "B024",
      "A deploy finds a class's migration by its number, and the old fields by the names of its parameters.",
      "Number the migrations of each class from 2, and put each on one method or constructor, which uses all its parameters.");

  private final String code;
  private final String why;
  private final String fix;

  Rule(String code, String why, String fix) {
    this.code = code;
    this.why = why;
    this.fix = fix;
  }

  public String code() {
    return code;
  }

  public String why() {
    return why;
  }

  public String fix() {
    return fix;
  }
}
