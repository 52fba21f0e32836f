package baton.review.upgrade;

import static baton.review.upgrade.ClassMapping.familyOf;
import static baton.review.upgrade.ClassMapping.isNumbered;
import static baton.review.upgrade.GenericTypes.nameOf;

import baton.Deletable;
import baton.Effect;
import baton.Entity;
import baton.Renamed;
import baton.Sender;
import baton.Timed;
import baton.abi.LoweredLambda;
import baton.abi.codec.CodecTable;
import baton.abi.codec.StoredClasses;
import baton.abi.codec.StoredTypes;
import baton.abi.codec.TypeDictionary;
import baton.review.upgrade.CodeGraph.Ref;
import baton.steps.calls.Catalogue;
import baton.steps.calls.HiddenMembers;
import baton.steps.calls.HiddenRun;
import baton.steps.calls.OldEffectNames;
import baton.steps.program.DeployHistory;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Compares two versions of an application. It starts from every class and constant that was ever
 * stored, since it cannot know where they lie, and objects to each that it cannot show to be the
 * same in the next version. Only the {@link DroppedValues} may go.
 */
public final class Upgrade {
  private static final String DEPLOY_UNCHANGED_FIRST =
      " If you did not touch it, first deploy the source of the running code, which Baton 0.2.0 compiled, with no edits.";

  private final Version old;
  private final CodecTable next;
  private final BitSet storedKinds;
  private final ClassMapping mapping;
  private final Version nextVersion;
  private final CodeChanges codeChanges;
  private final KotlinChanges kotlin;
  private final StoredTypes stored;
  private final Map<Class<?>, Class<?>> successors;
  private final SubtypeIndex values;
  private final Map<List<Class<?>>, List<Class<?>>> misfits = new HashMap<>();
  private final IndexChanges indexes;
  private final DroppedValues dropped;

  private final IdentityChanges identities;
  private final Map<Class<?>, ClassMigration> migrations = new LinkedHashMap<>();
  private final Set<String> obstacles = new LinkedHashSet<>();

  /** Null until it is needed. */
  private GraphChanges graphChanges;

  /** Only the present version is compared by Kotlin's types, and only if something was edited. */
  private boolean checksKotlin;

  public Upgrade(Version old, Version next, BitSet storedKinds) {
    this(old, next, storedKinds, new BitSet());
  }

  private Upgrade(Version old, Version next, BitSet storedKinds, BitSet replacedKinds) {
    this.old = old;
    this.next = next.codecs();
    nextVersion = next;
    this.storedKinds = storedKinds;
    mapping = new ClassMapping(old.codecs(), next.codecs());
    stored = new StoredTypes(old.codecs(), storedKinds, replacedKinds);
    codeChanges = new CodeChanges(mapping, old.code(), next.code());
    kotlin = new KotlinChanges(mapping, old.kotlin(), next.kotlin());
    successors = codeChanges.successorsOfValues(stored);
    values = new SubtypeIndex(successors.keySet());
    indexes = new IndexChanges(old, next, mapping, stored);
    for (Class<?> type : stored.classes()) {
      if (stored.hasInstances(type)
          && mapping.successor(type) != null
          && !StoredWaits.isOfWaitingCode(type)) {
        migrations.put(type, new ClassMigration(type, kotlin));
      }
    }
    dropped = new DroppedValues(old, mapping, stored, indexes, this::keptNamesOf);
    identities = new IdentityChanges(old.codecs(), next.codecs());
  }

  /**
   * Checks the next version against one that ran before the present one, and that no {@link
   * StoredSchema} covers. Each deploy since has kept the meaning of every stored name, but an
   * object still has the fields that its last writer gave it.
   */
  public static List<String> obstaclesFromEarlier(
      Version earlier, Version next, LastDeploy deploy) {
    Upgrade upgrade =
        new Upgrade(
            earlier,
            next,
            next.history().storedUpTo(earlier.history()),
            next.codecs().dictionary().replacedNumbers());
    upgrade.checkLayouts();
    // What uses stored values as the running code does is no obstacle, since a refusal helps
    // nobody.
    if (!deploy.isRecompilation()) {
      upgrade.checkUses(deploy.keptComparisons());
    }
    return List.copyOf(upgrade.obstacles);
  }

  /** Null unless the next version migrates the stored objects of that class. */
  private ClassMigration migrationOf(Class<?> type) {
    return migrations.get(type) instanceof ClassMigration change && change.exists() ? change : null;
  }

  private Set<String> keptNamesOf(Class<?> type) {
    return migrationOf(type) instanceof ClassMigration change
        ? change.keptAs.keySet()
        : StoredClasses.fieldsByAnyName(mapping.successor(type)).keySet();
  }

  /**
   * That dictionary, in which the next version's migrations replace the layouts of their classes.
   */
  public TypeDictionary withMigrations(TypeDictionary dictionary) {
    TypeDictionary replaced = dictionary.withMigrationsFinished();
    for (ClassMigration change : migrations.values()) {
      if (change.exists() || change.boxesAField()) {
        replaced = old.codecs().withZeros(replaced, change.type);
      }
      if (change.exists()) {
        replaced = old.codecs().withMigration(replaced, change.type, change.restoredAs());
      }
    }
    return replaced;
  }

  /** Checks the next version against the one that it replaces. */
  public List<String> obstacles() {
    return obstacles(AcceptedLosses.NONE);
  }

  /** The same, without those that the deploy's flags accept. */
  public List<String> obstacles(AcceptedLosses consent) {
    List<Class<?>> classes =
        stored.classes().stream().filter(type -> !StoredWaits.isOfWaitingCode(type)).toList();
    classes.forEach(this::checkClass);
    classes.forEach(this::checkBoxing);
    checksKotlin = !codeChanges.isSameBuild();
    if (checksKotlin) {
      classes.stream()
          .filter(type -> stored.hasInstances(type) && successors.containsKey(type))
          .forEach(type -> obstacles.addAll(kotlin.obstacles(type)));
    }
    migrations.values().forEach(change -> obstacles.addAll(change.obstacles()));
    if (!stored.classes().isEmpty()) {
      obstacles.addAll(new EnumChanges(mapping).obstacles());
    }
    stored.classes().stream()
        .filter(StoredWaits::isWait)
        .forEach(wait -> StoredWaits.obstacleAt(wait, mapping).ifPresent(obstacles::add));
    stored.classNames().forEach(this::checkOldName);
    obstacles.addAll(constantChanges().asMigrated().obstacles(dropped));
    checkLayouts();
    checkUses(Set.of());
    checkSchema();
    return List.copyOf(obstacles);
  }

  /** A sentence for each change that is no obstacle, but may show in stored objects. */
  public List<String> remarks() {
    return Stream.of(
            constantChanges().removedEnumFields().stream(),
            new EnumChanges(mapping).sentences().stream(),
            identities.sentences(stored).stream(),
            indexes.sentences().stream())
        .flatMap(sentences -> sentences)
        .toList();
  }

  /** The changes to hash codes that have escaped. They are not among the {@link #obstacles}. */
  public HashChanges hashChanges(AcceptedLosses consent) {
    return new HashChanges(old, stored, graphChanges(), consent);
  }

  /** Neither are these, the changes to the comparators that binary searches are given. */
  public List<String> obstaclesToSearches(AcceptedLosses consent) {
    return graphChanges()
        .classesWithChangedSearches(ReachedClasses.of(old, stored), storedNames())
        .stream()
        .map(type -> nameOf(type).replace('$', '.'))
        .filter(name -> !consent.allowsDropping(name + ".binarySearch"))
        .map(
            name ->
                "A binary search in %s has changed its comparator, but a stored list may be in the old order. Leave it as it was, and fill a new field. If nothing stored depends on that order, deploy with --drop %1$s.binarySearch."
                    .formatted(name))
        .toList();
  }

  /** Nor are the changes to what steers the application's own searches of stored nodes. */
  public List<String> obstaclesToWalks(AcceptedLosses consent) {
    Set<String> storedNames = storedNames();
    if (storedNames.isEmpty()) {
      return List.of();
    }
    Map<String, String> byClass = new TreeMap<>();
    for (Ref walk : graphChanges().replacedWalks(ReachedClasses.of(old, stored), storedNames)) {
      String name = walk.className().replaceFirst(".*\\.", "").replace('$', '.');
      String method = walk.member().substring(CodeGraph.WALK.length(), walk.member().indexOf('('));
      if (!consent.allowsDropping(name + ".search")) {
        byClass.putIfAbsent(
            name,
            "%s.%s has changed how it finds its way through a tree, list or table of your own, but a stored one may be in the old order. Leave it as it was, and add a new class. If nothing stored depends on the change, deploy with --drop %1$s.search."
                .formatted(name, method));
      }
    }
    return List.copyOf(byClass.values());
  }

  private Set<String> storedNames() {
    return Set.copyOf(stored.classes().stream().map(Class::getName).toList());
  }

  private GraphChanges graphChanges() {
    if (graphChanges == null) {
      ConstantChanges constants = constantChanges().forCode();
      graphChanges = new GraphChanges(codeChanges, constants, old.graph(), nextVersion.graph());
    }
    return graphChanges;
  }

  /** The {@link OldEffectNames} of the next version. */
  public Map<String, String> nextOldEffectNames() {
    Map<String, String> names = new TreeMap<>();
    for (Class<?> type : old.codecs().classes()) {
      if (Effect.class.isAssignableFrom(type)
          && mapping.successor(type) instanceof Class<?> successor) {
        (old.code().isKnown() ? OldEffectNames.of(type) : Optional.of(type.getSimpleName()))
            .ifPresent(name -> names.put(successor.getName(), name));
      }
    }
    return names;
  }

  /** What {@link #obstacles} has let pass, since only the state itself can show it to be safe. */
  public SearchPlan searchPlan(AcceptedLosses consent, LargeInitialValues large) {
    SortedMap<Integer, String> names = new TreeMap<>();
    stored
        .namesByNumber()
        .forEach(
            (kind, name) -> {
              if (dropped.isExcused(name)) {
                names.put(kind, name);
              }
            });
    for (Class<?> type : old.codecs().classes()) {
      if (becomesDeletable(type)) {
        stored.referencesTo(type).stream()
            .forEach(kind -> names.put(kind, nameOf(type) + ", as a class that is not Deletable,"));
      }
    }
    List<Ref> changed = graphChanges().changedCallbacks(ReachedClasses.of(old, stored));
    Set<String> orders = escapedOrders(changed, consent);
    List<Ref> lost = new EndedCaches(old.codecs(), next).lostFields();
    List<Ref> migrated =
        migrations.values().stream()
            .filter(ClassMigration::exists)
            .map(change -> new Ref(CodeGraph.Kind.CODE, change.type.getName()))
            .toList();
    List<Ref> revived =
        stored.revivedBy(next).stream().map(name -> new Ref(CodeGraph.Kind.CODE, name)).toList();
    List<Ref> searched =
        Stream.of(
                changed,
                lost,
                identities.searchedClasses(stored),
                large.searchedClasses(),
                migrated,
                revived)
            .flatMap(List::stream)
            .toList();
    HeldValues held = new HeldValues(old, nextVersion, storedKinds, consent);
    return new SearchPlan(
        names,
        searched,
        orders,
        formerSenders(),
        held.refusalsByKind(),
        held.refusalsOfResults(),
        MigratedCopies.classesAmong(migrations.values(), old.codecs(), consent));
  }

  private Set<String> formerSenders() {
    Set<String> names = new TreeSet<>();
    for (Class<?> type : stored.classes()) {
      if (Sender.class.isAssignableFrom(type)
          && mapping.successor(type) instanceof Class<?> successor
          && !Sender.class.isAssignableFrom(successor)) {
        names.add(type.getSimpleName());
      }
    }
    return names;
  }

  private Set<String> escapedOrders(List<Ref> changed, AcceptedLosses consent) {
    boolean maySort = changed.stream().anyMatch(Ref::maySort);
    Set<String> families = new TreeSet<>();
    for (Class<?> type : old.codecs().classes()) {
      if (maySort && escapes(type, "") && !consent.allowsDropping(OrderTrials.consentFor(type))) {
        families.add(OrderTrials.familyOf(type).getName());
      }
      if (escapes(type, CodeGraph.EQUALITY)
          && changed.contains(new Ref(CodeGraph.Kind.METHOD, type.getName(), "equals"))
          && !consent.allowsDropping(EqualityProbe.consentFor(type))) {
        families.add(EqualityProbe.familyOf(type).getName() + CodeGraph.EQUALITY);
      }
    }
    return families;
  }

  /** The next version's uses count too, since it may search what the old one has only sorted. */
  private boolean escapes(Class<?> type, String suffix) {
    return mapping.successor(type) instanceof Class<?> successor
        && (old.graph().escapedOrders().contains(type.getName() + suffix)
            || nextVersion.graph().escapedOrders().contains(successor.getName() + suffix));
  }

  /** What the next version must hand on to the reviews of later ones. */
  public DeployHistory nextHistory(Catalogue replaced) {
    return old.history().next(storedKinds, dropped.names(), replaced);
  }

  /** What the next version must hand on in place of the present one's jar. */
  public StoredSchema nextSchema() {
    Set<String> irregular = new TreeSet<>();
    for (ClassMigration change : migrations.values()) {
      Map<String, Field> newFields = StoredClasses.fieldsOf(change.successor);
      change.keptAs.forEach(
          (name, newName) -> {
            Field was = change.oldFields.get(name);
            Field now = newFields.remove(newName);
            if (now != null
                && (isIrregular(was)
                    || old.literals().mayDiffer(nextVersion.literals(), was, now))) {
              irregular.add(FieldUses.nameOf(now));
            }
          });
      newFields.values().stream()
          .filter(nextVersion.fieldUses()::isUnreadOuter)
          .map(FieldUses::nameOf)
          .forEach(irregular::add);
    }
    Set<String> constants =
        new TreeSet<>(identities.changedStatics(stored, constantChanges()::isReadAs));
    old.schema().changedConstants().stream()
        .map(mapping::successorOfMember)
        .forEach(constants::add);
    return new StoredSchema(
        old.schema().versionCount() + 1, irregular, constants, indexes.handedOn());
  }

  private boolean isIrregular(Field field) {
    return old.schema().irregularFields().contains(FieldUses.nameOf(field));
  }

  private ConstantChanges constantChanges() {
    return new ConstantChanges(mapping, codeChanges, kotlin, stored);
  }

  /** What the running code does already is no obstacle, since a refusal would help nobody. */
  private void checkSchema() {
    if (codeChanges.isSameBuild()) {
      return;
    }
    indexes.keptFromEarlier().forEach(this::checkIndex);
    obstacles.addAll(indexes.obstaclesToEarlierRecords());
    Set<String> compared = new TreeSet<>(nextVersion.fieldUses().comparedStatics());
    compared.retainAll(
        old.schema().changedConstants().stream().map(mapping::successorOfMember).toList());
    compared.removeAll(compared.isEmpty() ? Set.of() : keptComparisons());
    obstacles.addAll(identities.obstaclesToComparing(compared));
  }

  private void checkClass(Class<?> type) {
    Class<?> successor = mapping.successor(type);
    boolean hasInstances = stored.hasInstances(type);
    if (successor == null || (hasInstances && !next.canStore(successor))) {
      if (!dropped.excuse(type) && !goesWithItsEntity(type)) {
        String fix =
            Entity.class.isAssignableFrom(type) || isNumbered(type) || successor != null
                ? "Keep it."
                : "Keep it, or put @Renamed(\"" + type.getName() + "\") on its successor.";
        obstacles.add(describe(type) + " is gone, but the cluster may hold one. " + fix);
      }
    } else if (hasInstances && !codeChanges.isSameClass(type, successor)) {
      obstacles.add(
          "%s is stored, and is known only by its code and its place among its neighbours, one of which has changed. Leave it as it was, and add new ones after it. Give code that you mean to edit a class with a name.%s"
              .formatted(
                  describe(type), codeChanges.hasDigestOf(type) ? "" : DEPLOY_UNCHANGED_FIRST));
    } else if (hasInstances && codeChanges.mayCaptureOtherTypes(type, successor)) {
      obstacles.add(
          "%s is stored with variables that it has captured, whose types Kotlin does not record, and the function around it has changed. Leave that as it was, and add another. A class that is not local has no such limit."
              .formatted(describe(type)));
    } else if (hasInstances
        && codeChanges.isNoLongerMade(type, successor)
        && !indexes.isLeftBehind(type)
        && !dropped.excuse(type)) {
      obstacles.add(
          "%s is stored, but the new code never makes one, so its methods were left out. Keep a workflow that makes one."
              .formatted(describe(type)));
    }
  }

  /** A number is widened as it is read into its field, and a field of objects would not do that. */
  private void checkBoxing(Class<?> type) {
    Map<String, Field> newFields = StoredClasses.fieldsByAnyName(mapping.successor(type));
    StoredClasses.fieldsOf(type)
        .forEach(
            (name, field) -> {
              if (field.getType().isPrimitive()
                  && newFields.get(name) instanceof Field now
                  && !now.getType().isPrimitive()
                  && stored.mayBeNarrower(field, type)
                  && keptNamesOf(type).contains(name)) {
                obstacles.add(
                    "%s.%s may still be stored as a narrower type than %s, and would be boxed as that. Give the new field another name, and fill it from the old one in a migration."
                        .formatted(nameOf(type), name, field.getType()));
              }
            });
  }

  /** The entity class is reported, and keeping it keeps its lambdas. */
  private boolean goesWithItsEntity(Class<?> type) {
    Class<?> host = old.codecs().classNamed(type.getName().split("\\$\\$Lambda")[0]);
    return host != type
        && Entity.class.isAssignableFrom(host)
        && stored.hasInstances(host)
        && mapping.successor(host) == null;
  }

  private void checkOldName(String name, Class<?> type) {
    Class<?> successor = mapping.successor(type);
    if (successor != null
        && !StoredWaits.isWait(type)
        && !Entity.class.isAssignableFrom(type)
        && next.classNamed(name) != successor) {
      obstacles.add(
          "%s may still be stored as %s. Keep that name in its @Renamed, and give it to no other class."
              .formatted(describe(type), name));
    }
  }

  private void checkLayouts() {
    for (Class<?> type : stored.classes()) {
      Class<?> successor = mapping.successor(type);
      if (successor == null) {
        continue;
      } else if (!familyOf(type).equals(familyOf(successor))) {
        obstacles.add(
            "%s was %s and is now %s, so the stored ones cannot be read. Add a new class instead."
                .formatted(describe(type), familyOf(type), familyOf(successor)));
      } else if (!StoredWaits.isWait(type) && !FieldRetirement.canShare(mapping, type)) {
        obstacles.add(
            "%s and another class would become one, but different fields have been removed from them. Keep both."
                .formatted(describe(type)));
      } else if (stored.hasInstances(type)) {
        checkFields(type, successor);
        checkOuters(type, successor);
      }
    }
    Map<Class<?>, Class<?>> readAs = new LinkedHashMap<>(successors);
    stored.classes().forEach(type -> readAs.put(type, mapping.successor(type)));
    SubtypeIndex read = new SubtypeIndex(readAs.keySet());
    stored.arrayComponents().forEach(each -> checkSubtypes(each, "an array", read, readAs));
    checkSubtypes(Comparator.class, "a sorted collection", read, readAs);
    old.codecs().classes().forEach(this::checkOptIns);
  }

  private void checkUses(Set<String> keptComparisons) {
    indexes.kept().forEach(this::checkIndex);
    Set<String> compared = new TreeSet<>(nextVersion.fieldUses().comparedStatics());
    compared.removeAll(keptComparisons);
    obstacles.addAll(identities.obstaclesToComparisons(stored, compared, this::isReadAs));
  }

  /** For the {@link LastDeploy} of the next version. */
  public Set<String> keptComparisons() {
    return identities.unchangedAmong(old.fieldUses().comparedStatics(), this::isReadAs);
  }

  private boolean isReadAs(Object was, Object now) {
    return constantChanges().isReadAs(was, now);
  }

  private void checkIndex(IndexChanges.Kept index) {
    if (mapping.fits(index.was(), index.now())) {
      checkContents(index.was(), index.now(), "the index " + index.name());
      for (Class<?> record : indexes.recordsIn(List.of(index.was()))) {
        if (mapping.successor(record) instanceof Class<?> successor && !successor.isRecord()) {
          obstacles.add(IndexChanges.describeLostRecord(record, index.name()));
        }
      }
    } else {
      obstacles.add(
          "The values of the index %s were %s and are now %s. Give the new index another name, and fill it with `baton each`."
              .formatted(index.name(), index.was(), index.now()));
    }
  }

  /** Decoding relies on these supertypes wherever the object lies, even in a dropped field. */
  private void checkSubtypes(
      Class<?> supertype, String holder, SubtypeIndex read, Map<Class<?>, Class<?>> readAs) {
    Class<?> newSupertype = mapping.successor(supertype);
    for (Class<?> type : read.of(supertype)) {
      if (newSupertype != null
          && readAs.get(type) instanceof Class<?> successor
          && !newSupertype.isAssignableFrom(successor)) {
        obstacles.add(
            "%s may be stored in %s, but what now has its name is no %s. %s"
                .formatted(
                    describe(type),
                    holder,
                    nameOf(newSupertype),
                    isNumbered(type)
                        ? "Make the new one in another method or class."
                        : "Keep its supertypes."));
      }
    }
  }

  /**
   * Timers and effects may be pending, and references may be stored, without anyone knowing where.
   * Only the {@link #formerSenders} are left to a search.
   */
  private void checkOptIns(Class<?> type) {
    if (Modifier.isAbstract(type.getModifiers())) {
      return;
    }
    Class<?> successor = mapping.successor(type);
    if (successor == null) {
      // A pending effect is stored as an object, so one that was never stored was never sent.
      if (Effect.class.isAssignableFrom(type) && stored.classesOfValues().contains(type)) {
        obstacles.add(
            "The effect %s is gone, but one may be pending. Keep it.".formatted(nameOf(type)));
      }
      return;
    }
    if (HiddenRun.isRun(type) && !HiddenRun.isRun(successor) && stored.hasInstances(type)) {
      obstacles.add("%s no longer extends Run. Keep that.".formatted(nameOf(type)));
    }
    // A run cannot be Timed, and a class that has never been stored has no timer pending.
    boolean mayLoseTimer = HiddenRun.isRun(successor) && !stored.hasInstances(type);
    for (Class<?> optIn : List.of(Timed.class, Deletable.class, Effect.class)) {
      if (optIn.isAssignableFrom(type)
          && !optIn.isAssignableFrom(successor)
          && !(optIn == Timed.class && mayLoseTimer)) {
        obstacles.add(
            "%s no longer implements %s. Keep that."
                .formatted(nameOf(type), optIn.getSimpleName()));
      }
    }
    if (becomesDeletable(type) && stored.hasReferencesTo(type) && !isUnreadOuter(type)) {
      obstacles.add(
          "%s cannot become Deletable, since references to it have been stored. Add a new class instead."
              .formatted(nameOf(type)));
    }
  }

  private boolean becomesDeletable(Class<?> type) {
    return mapping.successor(type) instanceof Class<?> successor
        && Deletable.class.isAssignableFrom(successor)
        && !Deletable.class.isAssignableFrom(type);
  }

  /**
   * Whether inner objects explain the references to an entity. A search must rule out any other.
   */
  private boolean isUnreadOuter(Class<?> entity) {
    return stored.classes().stream()
        .flatMap(type -> StoredClasses.fieldsOf(type).values().stream())
        .anyMatch(
            field ->
                old.fieldUses().isUnreadOuter(field) && field.getType().isAssignableFrom(entity));
  }

  private void checkFields(Class<?> type, Class<?> successor) {
    Map<String, Field> newFields = StoredClasses.fieldsByAnyName(successor);
    StoredClasses.fieldsOf(type)
        .forEach(
            (name, field) -> {
              Field newField = newFields.get(name);
              String holder =
                  StoredWaits.isWait(type)
                      ? StoredWaits.describe(type, name)
                      : nameOf(type) + "." + name;
              ClassMigration change = migrationOf(type);
              if (change != null
                  && change.takes(name)
                  && mapping.fits(DeclaredType.of(field, type), change.typeTaking(name))) {
                checkContents(DeclaredType.of(field, type), change.typeTaking(name), holder);
              }
              if (change != null
                  && !change.keptAs.containsKey(name)
                  && !HiddenMembers.isField(name)) {
                return; // DeployChanges sees to it that its values are taken, or dropped.
              } else if (redeclared(field, successor) instanceof Field same
                  && !same.equals(newField)) {
                obstacles.add(
                    "%s is stored under a name that depends on which fields hide which, and that has changed. Give a new field a name of its own, or rename this one with @Renamed(\"%s\")."
                        .formatted(holder, name));
              } else if (newField != null) {
                if (change == null) {
                  checkOldNames(type, name, field, newFields);
                }
                checkConstant(field, newField, holder);
                checkType(
                    DeclaredType.of(field, type), DeclaredType.of(newField, successor), holder);
                if (migrations.get(type) instanceof ClassMigration each
                    && !each.keptAs.containsKey(name)
                    && mapping.fits(
                        DeclaredType.of(field, type), DeclaredType.of(newField, successor))
                    && checksKotlin) {
                  obstacles.add(kotlin.describeMisfit(holder, field, newField));
                }
              }
            });
    if (StoredClasses.standInBeneath(type) instanceof Class<?> base) {
      DeclaredType was = DeclaredType.inside(type).as(base);
      DeclaredType now = DeclaredType.inside(successor).as(base);
      if (mapping.fits(was, now)) {
        checkArguments(was, now, nameOf(type));
      } else {
        obstacles.add(describeNewSuperclass(type, was, now));
      }
    }
  }

  private void checkOuters(Class<?> type, Class<?> successor) {
    StoredClasses.fieldsOf(successor)
        .forEach(
            (name, field) -> {
              if (nextVersion.fieldUses().isNeededOuter(field)
                  && !(StoredClasses.fieldsOf(type).get(name) instanceof Field was
                      && !isIrregular(was))) {
                obstacles.add(
                    "%s now uses an enclosing object (%s), which the stored ones do not have. Leave it as it was, and add another class."
                        .formatted(nameOf(type), name));
              }
            });
  }

  /** The field of that name which the same class declares in the next version, or null. */
  private Field redeclared(Field field, Class<?> successor) {
    Class<?> declaring = mapping.successor(field.getDeclaringClass());
    return StoredClasses.fieldsOf(successor).values().stream()
        .filter(each -> each.getDeclaringClass() == declaring)
        .filter(each -> each.getName().equals(field.getName()))
        .findFirst()
        .orElse(null);
  }

  /** An object is stored under the names of its last write, which may be many deploys ago. */
  private void checkOldNames(
      Class<?> type, String name, Field field, Map<String, Field> newFields) {
    Map<String, Field> byAnyName = StoredClasses.fieldsByAnyName(type);
    for (String oldName : StoredClasses.oldNames(field.getAnnotation(Renamed.class))) {
      if (field.equals(byAnyName.get(oldName))
          && !newFields.get(name).equals(newFields.get(oldName))) {
        obstacles.add(
            "%s.%s may still be stored as %s. Keep that name in its @Renamed, and give it to no other field."
                .formatted(nameOf(type), name, oldName));
      }
    }
  }

  private void checkConstant(Field was, Field now, String holder) {
    if (old.literals().isOverriddenBy(nextVersion.literals(), was, now)
        || (isIrregular(was) && nextVersion.literals().isFolded(now))) {
      obstacles.add(
          "%s is a constant, which javac copies to each use, so stored objects would lose the value that they have. Leave out final to keep theirs. To change it for them too, make it static."
              .formatted(holder));
    }
  }

  private void checkType(DeclaredType was, DeclaredType now, String holder) {
    if (mapping.fits(was, now)) {
      checkContents(was, now, holder);
    } else if (holder.endsWith(HiddenRun.RESULT_FIELD)) {
      obstacles.add(
          "The result of %s was %s and is now %s, but ended runs keep theirs. Keep it, or add a new class."
              .formatted(holder.substring(0, holder.lastIndexOf('.')), was, now));
    } else {
      obstacles.add(describeMisfit(holder, was, now));
    }
  }

  static String describeMisfit(String holder, Object was, Object now) {
    return "The type of %s was %s and is now %s. Keep it, or carry its values over in a migration."
        .formatted(holder, was, now);
  }

  static String describeNewSuperclass(Class<?> type, Object was, Object now) {
    return "%s was a %s and is now a %s. Add a new class instead."
        .formatted(describe(type), was, now);
  }

  /** Checks that whatever a field of this type may hold still fits there. */
  private void checkContents(DeclaredType was, DeclaredType now, String holder) {
    checkArguments(was, now, holder);
    if (was.raw().isArray() || was.raw().isPrimitive()) {
      return;
    }
    for (Class<?> type :
        misfits.computeIfAbsent(
            List.of(was.raw(), now.raw()), _ -> misfitsOf(was.raw(), now.raw()))) {
      obstacles.add(
          "%s may be in %s, but no longer fits there. Keep its supertypes."
              .formatted(describe(type), holder));
    }
  }

  /** The classes of values that fit a field of one type, but not one of the other. */
  private List<Class<?>> misfitsOf(Class<?> was, Class<?> now) {
    return values.of(was).stream()
        .filter(type -> !mapping.staysSubtype(type, successors.get(type), was, now))
        .toList();
  }

  private void checkArguments(DeclaredType was, DeclaredType now, String holder) {
    boolean areParallel = was.arguments().size() == now.arguments().size();
    for (int i = 0; i < was.arguments().size(); i++) {
      DeclaredType argument = was.arguments().get(i);
      checkContents(
          argument, areParallel ? now.arguments().get(i) : mapping.unchanged(argument), holder);
    }
  }

  private static String describe(Class<?> type) {
    return LoweredLambda.class.isAssignableFrom(type)
        ? "A lambda in " + nameOf(type).replaceFirst("\\$\\$Lambda\\$(.*)\\$[0-9]+$", ".$1")
        : (type.isAnonymousClass() ? "The anonymous class " : "The class ") + nameOf(type);
  }
}
