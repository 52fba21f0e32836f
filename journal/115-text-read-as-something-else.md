# No text is read as something else

    mvn -pl tools/cli -am test -Dtest='HandWrittenFilesTest,PastedCertificatesTest,LocalPathsTest,TextFormsTest'

## The problem

Scripts that gave 0.2.1 ordinary slips showed four silent misreadings. The line `#production` in a token file was an admin token. A byte-order mark before
`security.protocol=SSL` made it another setting, which Kafka skips, so a backup ran without TLS. A UUID that lacked a digit committed as another UUID.
And `backup -o s3://...` wrote a local folder named `s3:`.

## Files

Each file is decoded once, as strict UTF-8 without its byte-order marks. Any other encoding is refused by name, and is not guessed.

| for tokens | result |
| --- | --- |
| Skip `#` lines and nothing else | `//old`, `[prod]` and the heading `production` are still passwords. |
| Demand the alphabet of RFC 6750 | It is one rule, but `//old` and `production` fit it, and a password manager's `p@ss#w0rd` does not. Its owner would have to move every client before upgrading. |
| Demand 32 characters | It stops every cluster with a short token at its upgrade. |
| Skip `#` lines, and refuse what looks wrapped, commented or like a heading | Chosen. One random Base64 token in 4,096 begins with `//` and is refused, with its line's number. |

A heading that has a digit, such as `prod2`, still cannot be told from a weak token.

For Kafka's settings, removing the mark fixed only the example. `security.protocl`, `export security.protocol` and a backslash at the end of the line before
all turned TLS off as silently. So the file is held against Kafka's own `ConfigDef`. A file that names a plug-in may have other dotted names, since Kafka does not list a plug-in's, and there a misspelt name still passes.

Of 57 files that were saved again in ordinary ways, one was wrongly refused: Netty does not find a PEM block whose lines end in a space. `PemFiles` now strips them.

## Paths

One converter serves every flag that takes a path. It follows `scp` and `git`: a colon before the first slash means another place. A time of day, as in `backup-09:30`, is let through.
At first that also refused `src:lib.jar`, which no test gave to a command. An application is a class path, and is only read, so there only `://` is refused.

## UUIDs and times

The forms of JSON are part of replay. A reply's bytes are in the digest, an effect's answer is logged as text and parsed again, and a retry is known by its logged bytes.

| | result |
| --- | --- |
| Change the forms for all code | The tail of an old log would replay to other digests, and an old retry with a short UUID would get a 400. |
| Log the new spelling | Every old retry with a time on a whole minute would conflict at first, and depend on loading the old code. |
| Tie the forms to the jar, and log the JDK's spelling as before | Chosen. An outdated jar runs no new call, so its lenient forms serve only replay and retries. |

The refusal's new hint is tied to the jar too, since it can be the message of a logged answer's abort. Folders of 0.2.0 and 0.2.1 were killed with such calls in no snapshot, and
opened by this code. Each retry got its first reply, byte for byte, and the same short UUID under a new ID got a 400.

The arguments of a listed abort are printed from the log without their types, so a time there may still lack its seconds. The cost in speed was not measured.
