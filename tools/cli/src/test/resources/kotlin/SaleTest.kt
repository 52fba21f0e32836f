package myshop

import baton.testkit.Call
import baton.testkit.Testkit
import java.time.Instant
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Test

class SaleTest {
    @Test
    fun `a run ends alike, uncompiled and compiled`() {
        for (kit in listOf(Testkit.plain(Sale::class.java), Testkit.compiled(Sale::class.java))) {
            kit.run(Call.of("Sales", "begin", "s")).result()
            kit.run(Call.on("Sale", "s", "pay", "visa")).result()
            for (second in 0L..12L) {
                kit.wake("Sale/s", Instant.ofEpochSecond(second))
                kit.pendingEffects("Sale/s").forEach { kit.answer("Sale/s", it.id(), "4").result() }
            }
            assertEquals(
                """{"state":"done","result":["visa","finally","inner 25","total 12"]}""",
                kit.status("Sale/s").json(),
            )
        }
    }
}
