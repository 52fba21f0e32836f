# The stored form of an entity

## The problem

Each stored value spelt out the name and the fields of every class in it, so that any later version could read it. One sale wrote an
order of 230 bytes, a buyer of 137 and a wallet of 52, most of it those names.

## Numbering

| option | verdict |
| --- | --- |
| A hash of the class's layout in place of its text | Four or more bytes for each class, and a later version still needs the text from somewhere |
| Give out numbers at run time, as layouts are first stored | Workers must agree on them in the middle of a batch |
| The version's number, and then tags that mean something only in that version | Equal objects get other bytes after every deploy, and each worker must keep every old version's table |
| **One dictionary for the cluster's life, which each deploy appends to and logs inside its jar** | Chosen. A cluster's first jar derives it from its own classes |

An entry is a class with one list of fields, or a constant. A version reads its own entries with generated code, and older ones by
matching names, as before.
