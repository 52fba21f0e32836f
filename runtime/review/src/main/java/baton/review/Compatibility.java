package baton.review;

import baton.abi.codec.HasInitialiser;
import baton.abi.codec.RetiredFields;
import baton.abi.codec.TypeDictionary;
import baton.abi.jar.JarLoader;
import baton.abi.jar.Jars;
import baton.abi.run.CompiledProgram;
import baton.review.differential.MisplacedKeys;
import baton.review.upgrade.AcceptedLosses;
import baton.review.upgrade.CodeGraph;
import baton.review.upgrade.CollectionComparators;
import baton.review.upgrade.DeclaredMigration;
import baton.review.upgrade.DeployChanges;
import baton.review.upgrade.FieldRetirement;
import baton.review.upgrade.FieldUses;
import baton.review.upgrade.HashChanges;
import baton.review.upgrade.IdentityChanges;
import baton.review.upgrade.IndexUse;
import baton.review.upgrade.KeptRuns;
import baton.review.upgrade.KotlinClasses;
import baton.review.upgrade.LargeInitialValues;
import baton.review.upgrade.LastDeploy;
import baton.review.upgrade.Literals;
import baton.review.upgrade.MeaningChange;
import baton.review.upgrade.MigrationHistory;
import baton.review.upgrade.MoveNumbers;
import baton.review.upgrade.Reversibility;
import baton.review.upgrade.Review;
import baton.review.upgrade.SearchPlan;
import baton.review.upgrade.StoredCode;
import baton.review.upgrade.StoredPaths;
import baton.review.upgrade.StoredSchema;
import baton.review.upgrade.Upgrade;
import baton.review.upgrade.Version;
import baton.steps.Limits;
import baton.steps.calls.OldEffectNames;
import baton.steps.program.DeployHistory;
import baton.steps.program.Program;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Decides whether a new version of an application can read all that an old one has stored. The
 * stored kinds are the union of {@link Program#storedKinds} over a cluster's life.
 */
public final class Compatibility {
  private Compatibility() {}

  /** The reasons why the deploy would strand stored data, each a sentence. Empty if it is safe. */
  public static List<String> check(Program old, Program next, BitSet storedKinds) {
    return metered(next, new Upgrade(versionOf(old), versionOf(next), storedKinds)::obstacles);
  }

  /** How many of the versions before the code that a review gave need no {@link #checkEarlier}. */
  public static int versionsCoveredBy(byte[] reviewed) {
    return StoredSchema.fromBytes(new JarLoader(reviewed).entry(StoredSchema.RESOURCE))
        .versionCount();
  }

  /** As {@link #check}, for a version from before 0.4.0, and the code that a review gave. */
  public static List<String> checkEarlier(Program earlier, Program reviewed) {
    return metered(
        reviewed,
        () ->
            Upgrade.obstaclesFromEarlier(
                versionOf(earlier), versionOf(reviewed), deployOf(reviewed)));
  }

  /** Comparing two constants may run the application's code, such as a list's own iterator. */
  private static <T> T metered(Program next, Supplier<T> comparison) {
    return ((CompiledProgram) next).metered(comparison);
  }

  /** The same as the next, for a caller that has not read the state. No kept code is dropped. */
  public static Review review(
      byte[] presentJar, byte[] newJar, BitSet storedKinds, AcceptedLosses consent) {
    return review(
        presentJar, newJar, storedKinds, StoredState.unread(storedKinds), Limits.DEFAULT, consent);
  }

  /**
   * What would come of replacing the jar that runs now by a jar from the compiler.
   *
   * @param limits the cluster's
   */
  public static Review review(
      byte[] presentJar,
      byte[] newJar,
      BitSet everStored,
      StoredState state,
      Limits limits,
      AcceptedLosses consent) {
    CompiledProgram present = CompiledProgram.load(presentJar, false);
    CompiledProgram compiled = CompiledProgram.load(newJar, false);
    if (compiled.isOfEarlierCompiler()) {
      return refusal(
          "An earlier version of Baton compiled this jar. Deploy its sources or classes instead.",
          newJar);
    } else if (present.isOfEarlierCompiler()
        && !consent.isEdited()
        && isEdited(present, compiled)) {
      return refusal(
          "An earlier version of Baton compiled the running code, so the first deploy must be of the same class files, and these differ. Run `baton deploy APP`, or `baton dev APP`, with the running code's sources or classes unedited, and deploy your edits afterwards. If they are lost or no longer compile, add --edited, which counts as changed whatever stored code the review cannot compare.",
          newJar);
    } else if (isMigrating(present.codecs().dictionary(), everStored)) {
      return refusal(Review.STILL_MIGRATING, newJar);
    }
    Version presentVersion = versionOf(present);
    List<MeaningChange> meanings = MeaningChange.between(presentVersion, versionOf(compiled));
    KeptRuns runs =
        new KeptRuns(presentJar, present, newJar, everStored, state::kindsInUse, meanings, consent);
    if (!runs.obstaclesToLinking().isEmpty()) {
      return new Review(List.of(), runs.obstaclesToLinking(), newJar, SearchPlan.NONE);
    }
    JarLoader unpacked = runs.jar();
    BitSet storedKinds = runs.storedKinds();
    if (runs.hasLinked()) {
      compiled = CompiledProgram.load(unpacked, false);
    }
    RetiredFields retired = FieldRetirement.after(present.codecs(), compiled.codecs());
    TypeDictionary dictionary =
        present.codecs().withValueRecordsMarked(runs.dictionary(), presentVersion.code().unmade());
    dictionary =
        new Upgrade(presentVersion, versionOf(compiled), storedKinds).withMigrations(dictionary);
    if (runs.movesAny(compiled.codecs())) {
      dictionary = dictionary.withMovedRuns();
    }
    // A jar of 0.3.1 has no record of whether the sweep for its dropped waits has ended.
    if (dictionary.hasMigrations()
        || !consent.droppedWaits().isEmpty()
        || present.awaitsSweep(storedKinds)) {
      dictionary = dictionary.withSweep();
    }
    CompiledProgram next =
        CompiledProgram.load(
            new JarLoader(
                unpacked,
                inherited(
                    retired,
                    IdentityChanges.withConsent(dictionary, compiled.codecs(), consent),
                    presentVersion.history())),
            false);
    Version nextVersion = versionOf(next);
    DeployChanges changes =
        new DeployChanges(
            presentVersion, nextVersion, storedKinds, consent, field -> initialValue(next, field));
    next.inspect(
        () -> {
          changes.compareWorkflows(present.catalogue(), next.catalogue());
          changes.compareClasses();
          changes.compareConstants();
          return changes;
        });
    Upgrade upgrade = new Upgrade(presentVersion, nextVersion, storedKinds);
    List<String> obstacles = metered(next, () -> upgrade.obstacles(consent));
    HashChanges hashes = metered(next, () -> upgrade.hashChanges(consent));
    List<String> binarySearches = metered(next, () -> upgrade.obstaclesToSearches(consent));
    List<String> walks = metered(next, () -> upgrade.obstaclesToWalks(consent));
    LargeInitialValues large = changes.initialValues().thatNeedASearch(limits, state::hasFormOver);
    SearchPlan search =
        runs.guarding(metered(next, () -> upgrade.searchPlan(consent, large)), next.codecs());
    Map<String, byte[]> added =
        inherited(retired, changes.dictionary(), upgrade.nextHistory(present.catalogue()));
    added.put(OldEffectNames.RESOURCE, OldEffectNames.toBytes(upgrade.nextOldEffectNames()));
    added.put(CodeGraph.RESOURCE, hashes.nextGraph().toBytes());
    added.put(HashChanges.RESOURCE, hashes.toBytes());
    added.put(LargeInitialValues.RESOURCE, large.toBytes());
    boolean isRecompilation = present.isOfEarlierCompiler() && !isEdited(present, compiled);
    added.put(
        LastDeploy.RESOURCE,
        new LastDeploy(
                isRecompilation, metered(next, upgrade::keptComparisons), consent.droppedWaits())
            .toBytes());
    added.put(StoredSchema.RESOURCE, metered(next, upgrade::nextSchema).toBytes());
    added.put(SearchPlan.RESOURCE, search.toBytes());
    MigrationHistory history =
        new MigrationHistory(
            present.resource(MigrationHistory.RESOURCE), presentVersion, nextVersion);
    added.put(MigrationHistory.RESOURCE, history.toBytes());
    byte[] code = unpacked.with(added);
    // An outdated jar cannot come back in any case, and cannot be reviewed as the next version.
    List<String> warnings =
        obstacles.isEmpty() && !present.isOfEarlierCompiler()
            ? metered(
                next,
                () ->
                    Reversibility.warnings(
                        presentVersion, presentJar, nextVersion, code, storedKinds))
            : List.of();
    List<String> refusals =
        Stream.of(
                runs.obstacles(deployOf(present)),
                MoveNumbers.obstacles(presentVersion, nextVersion),
                // An earlier compiler has not described the running code's migrations.
                present.isOfEarlierCompiler() ? List.<String>of() : history.obstacles(storedKinds),
                obstacles,
                hashes.obstacles(),
                binarySearches,
                walks,
                changes.obstacles(),
                changes.templates())
            .flatMap(List::stream)
            .toList();
    return new Review(
        Stream.of(
                changes.sentences(),
                hashes.sentences(),
                runs.sentences(next.codecs()),
                metered(next, upgrade::remarks))
            .flatMap(List::stream)
            .toList(),
        refusals.isEmpty() && isEdited(present, compiled) && !present.isOutdated()
            ? misplacedKeys(present, new JarLoader(unpacked, added), storedKinds)
                .obstacles(consent, state::fill)
            : refusals,
        code,
        search,
        Stream.concat(warnings.stream(), runs.endedVersions().stream()).toList(),
        next.catalogue().effectNames());
  }

  /**
   * Whether objects may still await the migrations of a deployed jar. No other may replace it until
   * then, since an edit to anything that a migration calls would change what those objects are.
   */
  public static boolean isMigrating(JarLoader deployed, BitSet storedKinds) {
    return isMigrating(
        TypeDictionary.fromBytes(deployed.entry(TypeDictionary.RESOURCE)), storedKinds);
  }

  private static boolean isMigrating(TypeDictionary dictionary, BitSet storedKinds) {
    return dictionary.hasMigrations() && dictionary.awaitsSweep(storedKinds);
  }

  private static MisplacedKeys misplacedKeys(
      CompiledProgram present, JarLoader reviewedJar, BitSet storedKinds) {
    CompiledProgram reviewed = CompiledProgram.load(reviewedJar, false);
    return new MisplacedKeys(
        present, reviewed, new StoredPaths(present.codecs(), reviewed.newSandbox(), storedKinds));
  }

  private static Review refusal(String reason, byte[] jar) {
    return new Review(List.of(), List.of(reason), jar, SearchPlan.NONE);
  }

  /** A version without entities has no digest, and has stored nothing that an edit could strand. */
  private static boolean isEdited(CompiledProgram present, CompiledProgram next) {
    return present.codecs().classFilesDigest().isPresent()
        && !present.codecs().classFilesDigest().equals(next.codecs().classFilesDigest());
  }

  /** The resources without which the next version cannot read what earlier ones stored. */
  private static Map<String, byte[]> inherited(
      RetiredFields retired, TypeDictionary dictionary, DeployHistory history) {
    Map<String, byte[]> resources = new TreeMap<>();
    resources.put(RetiredFields.RESOURCE, retired.toBytes());
    resources.put(TypeDictionary.RESOURCE, dictionary.toBytes());
    resources.put(DeployHistory.RESOURCE, history.toBytes());
    return resources;
  }

  /** It runs with no host and no request, so it fails if it reaches for either. */
  private static Object initialValue(CompiledProgram program, Field field) {
    String name = field.getAnnotation(HasInitialiser.class).method();
    return program.metered(
        () -> {
          try {
            Method initialiser = field.getDeclaringClass().getDeclaredMethod(name);
            initialiser.setAccessible(true);
            return initialiser.invoke(null);
          } catch (ReflectiveOperationException failure) {
            throw new IllegalStateException(
                "throws, or depends on an entity or the request", failure);
          }
        });
  }

  private static LastDeploy deployOf(Program program) {
    return LastDeploy.fromBytes(program.resource(LastDeploy.RESOURCE));
  }

  private static Version versionOf(Program program) {
    return new Version(
        ((CompiledProgram) program).codecs(),
        StoredCode.fromBytes(program.resource(StoredCode.RESOURCE)),
        DeployHistory.fromBytes(program.resource(DeployHistory.RESOURCE)),
        CodeGraph.fromBytes(program.resource(CodeGraph.RESOURCE)),
        CollectionComparators.fromBytes(program.resource(CollectionComparators.RESOURCE)),
        HashChanges.namesIn(program.resource(HashChanges.RESOURCE)),
        IndexUse.fromBytes(program.resource(IndexUse.RESOURCE)),
        new KotlinClasses(program.resource(Jars.INPUT)),
        Literals.fromBytes(program.resource(Literals.RESOURCE)),
        FieldUses.fromBytes(program.resource(FieldUses.RESOURCE)),
        StoredSchema.fromBytes(program.resource(StoredSchema.RESOURCE)),
        DeclaredMigration.fromBytes(program.resource(DeclaredMigration.RESOURCE)));
  }
}
