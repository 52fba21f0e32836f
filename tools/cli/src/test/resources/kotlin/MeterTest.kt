package myshop

import baton.client.BatonClient
import baton.testkit.Call
import baton.testkit.Testkit
import org.junit.jupiter.api.Assertions.assertEquals
import org.junit.jupiter.api.Assertions.assertTrue
import org.junit.jupiter.api.Test

class MeterTest {
    @Test
    fun `an unsigned number keeps its value on every way in and out`() {
        for (kit in listOf(Testkit.plain(Meter::class.java), Testkit.compiled(Meter::class.java))) {
            assertEquals("3000000000", kit.run(Call.parse("""Meters.bill ["a", 3000000000]""")).json())
            assertEquals("""{"cents":3000000000}""", kit.pendingEffects("Meter/a").single().json())
            kit.run(Call.parse("Meter/a.capAt [4000000000]"))
            assertEquals("4000000000", kit.run(Call.parse("Meter/a.cap []")).json())
            assertEquals("[200,1]", kit.run(Call.parse("Meters.flip [[1, 200]]")).json())
            for (outside in listOf(-1, 1L shl 32)) {
                assertTrue("from 0 to 4294967295" in kit.run(Call.parse("""Meters.bill ["b", $outside]""")).json())
            }
            val json = """{"total":18446744073709551615,"peak":60000,"spare":{"data":200},"hours":[{"data":4000000000}]}"""
            assertEquals(json, kit.run(Call.parse("Meters.echo [$json]")).json())

            val reading = Reading(ULong.MAX_VALUE, Watts(60_000u), 200u, listOf(4_000_000_000u, 1u))
            kit.serve().use { server ->
                BatonClient.connect(server.url()).use { client ->
                    assertEquals(reading, client.call(baton.client.Call.of(Meters::echo, reading)))
                }
            }
        }
    }
}
