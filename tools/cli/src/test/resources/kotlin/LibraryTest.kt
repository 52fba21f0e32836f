package myshop

import baton.testkit.Call
import baton.testkit.Testkit
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Assertions.assertFalse
import org.junit.jupiter.api.Test

class LibraryTest {
    @Test
    fun `an index works alike, uncompiled and compiled`() {
        for (kit in listOf(Testkit.plain(Library::class.java), Testkit.compiled(Library::class.java))) {
            kit.run(Call.of("Library", "lend", "ann", "Emma", "2027-02-01")).result()
            kit.run(Call.of("Library", "lend", "ann", "Kim", "2027-01-01")).result()
            assertFalse(kit.run(Call.of("Library", "lend", "ann", "Kim", "2027-01-01")).committed())

            val first = kit.run(Call.of("Library", "dueBefore", "ann", "2028-01-01", null)).result()
            assertEquals(
                """{"values":[{"title":"Emma","due":"2027-02-01"}],"next":null}""",
                kit.run(Call.of("Library", "dueBefore", "ann", "2028-01-01", first["next"].asText())).json(),
            )
            assertEquals("""["Emma","Kim"]""", kit.run(Call.of("Library", "returnAll", "ann")).json())
        }
    }
}
