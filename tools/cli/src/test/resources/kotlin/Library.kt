package myshop

import baton.Index
import baton.Page
import baton.Workflow
import java.time.LocalDate

@JvmRecord data class Loan(val title: String, val due: LocalDate)

object Library {
    private val loans = Index.named<Loan>("loans")

    @JvmStatic
    @Workflow
    fun lend(reader: String, title: String, due: LocalDate) =
        loans.of(reader).add(listOf(due, title), Loan(title, due))

    @JvmStatic
    @Workflow(readOnly = true)
    fun dueBefore(reader: String, day: LocalDate, cursor: String?): Page<Loan> =
        loans.of(reader).between(null, day).page(cursor, 1)

    @JvmStatic
    @Workflow
    fun returnAll(reader: String): List<String> = loans.of(reader).all().reversed().take(9).map { it.title }
}
