# An upgrade step for `baton each` did not work

**Found by** an independent test of the operator's tools, `vintage-1`.

**How it showed.** The changelog let a script keep one command for each subclass, if all had one `--job`. Such a command stopped at a key that the superclass also has. Another `--job`, as its message advised, would have run that call twice.

**Cause.** The first job now reaches every subclass, and a job that is resumed for a subclass alone [cannot tell who has the ID](restores-1-job-called-a-shared-key-twice.md).

**Fix.** The step is now only to drop the other commands, which the script's control does. The product is unchanged, so there is no new test.
