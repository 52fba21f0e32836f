package loops;

public record Payslip(String employee, long cents) {}
