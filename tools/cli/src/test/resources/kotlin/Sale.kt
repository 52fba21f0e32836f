package myshop

import baton.Cancelled
import baton.Effect
import baton.Request
import baton.Run
import baton.Workflow
import java.time.Duration

@JvmRecord data class Question(val number: Int) : Effect<Int>

object Sales {
    @JvmStatic @Workflow fun begin(key: String) = Sale(key).start()
}

/** Waits inside what Kotlin compiles differently from Java. */
class Sale(key: String) : Run<List<String>>(key) {
    private var card: String? = null

    @Workflow fun pay(card: String) {
        this.card = card
    }

    override fun run(): List<String> {
        val deadline = Request.time().plusSeconds(3)
        val notes = mutableListOf<String>()
        var total = 0
        var sum = 0
        try {
            while (await("card", deadline) { card != null && total < 100 }) {
                val charge = ask(Question(total))
                if (await("charge", deadline, charge::isReady)) total += charge.get()
                card?.let {
                    sleep("in a block", Duration.ZERO)
                    notes += it
                }
                card = null
            }
        } catch (cancelled: Cancelled) {
            notes += "cancelled"
        }
        for (round in 1..2) sum += await("loop", ask(Question(round)))
        total += sum
        val extra = try { double(total) } catch (odd: IllegalStateException) { -1 } finally { notes += "finally" }
        run {
            val total = extra + 1
            sleep("hidden variable", Duration.ZERO)
            notes += "inner $total"
        }
        return notes + "total $total"
    }

    private fun double(total: Int): Int {
        val answer = await("helper", ask(Question(total))) ?: return 0
        check(answer % 2 == 0)
        return 2 * total
    }
}
