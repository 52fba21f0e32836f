package runs;

import baton.Request;
import baton.Run;
import baton.Workflow;
import java.util.List;

/** A run whose result has a type argument, for the tests of the client. */
public final class Rating extends Run<List<Rating.Mark>> {
  public record Mark(int stars) {}

  private int stars;

  Rating(String key) {
    super(key);
  }

  @Workflow(signedIn = true)
  public static Rating open() {
    Rating rating = new Rating(Request.id());
    rating.start();
    return rating;
  }

  @Workflow
  public void rate(int given) {
    stars = given;
  }

  @Override
  protected List<Mark> run() {
    await("rating", () -> stars > 0);
    return List.of(new Mark(stars));
  }
}
