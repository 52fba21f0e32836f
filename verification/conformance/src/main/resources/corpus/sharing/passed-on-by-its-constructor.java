// ! may be refused
/** No code calls this constructor, but the workflow gets the object that it has passed on. */
public class Main extends Boxes {
  public static class Form {
    int stamps;

    public Form() {
      new Keeper(Request.id()).keep(this);
    }
  }

  static class Keeper extends Entity {
    Form kept;

    Keeper(String key) {
      super(key);
    }

    void keep(Form form) {
      kept = form;
    }

    int stamps() {
      return kept.stamps;
    }
  }

  // > shares Main.stamp [{}]
  @Workflow
  public static int stamp(Form form) {
    form.stamps++;
    return Entity.get(Keeper.class, Request.id()).stamps();
  }
}
