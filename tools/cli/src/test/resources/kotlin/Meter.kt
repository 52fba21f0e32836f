@file:OptIn(ExperimentalUnsignedTypes::class)

package myshop

import baton.Effect
import baton.Entity
import baton.Sender
import baton.Workflow

@JvmInline value class Watts(val count: UShort)

data class Reading(val total: ULong, val peak: Watts, val spare: UByte?, val hours: List<UInt>)

@JvmRecord data class Billed(val cents: UInt) : Effect<Void>

class Meter(key: String, val cents: UInt) : Entity(key), Sender {
    @get:Workflow @get:JvmName("cap") @set:Workflow @set:JvmName("capAt") var cap = 0u

    init {
        send(Billed(cents))
    }
}

object Meters {
    @JvmStatic @Workflow fun echo(reading: Reading) = reading

    @JvmStatic @Workflow @JvmName("bill") fun bill(key: String, cents: UInt): UInt = Meter(key, cents).cents

    @JvmStatic @Workflow @JvmName("flip") fun flip(bytes: UByteArray): UByteArray = bytes.reversedArray()
}
