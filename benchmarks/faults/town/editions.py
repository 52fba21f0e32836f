"""Makes the sources of each deploy, and those of the replay, from the one copy in app/."""
import re
from pathlib import Path

APP = Path(__file__).resolve().parent / "app"
PARITY_OF = {"voucher": 1, "reprice": 0}  # Workflows that every other edition lacks.


def rewrite(folder, change):
    for source in APP.rglob("*.java"):
        copy = folder / source.relative_to(APP)
        copy.parent.mkdir(parents=True, exist_ok=True)
        copy.write_text(change(source.read_text()))
    return folder


def numbered(text, expression):
    return text.replace("1; // edition number", f"{expression};")


def deployed(folder, edition):
    def change(text):
        text = re.sub(rf"(?s)// {'even' if edition % 2 else 'odd'} editions \{{.*?// \}}", "", text)
        return numbered(text.replace("/* odd: final */", "final" if edition % 2 else ""), edition)

    return rewrite(folder, change)


def replayed(folder, first_millis):
    """Has every workflow, and tells the edition from the time at which each was first seen."""
    choices = "".join(f"baton.Request.time().toEpochMilli() >= {millis}L ? {edition} : "
                      for edition, millis in sorted(first_millis.items(), reverse=True))
    return rewrite(folder, lambda text: numbered(text.replace("// replay only: ", ""), choices + "1"))
