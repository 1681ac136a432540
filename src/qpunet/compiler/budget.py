"""Checks a plan's pilot run against `[budget]`. The timeline itself enforces the pair fidelity."""

from qpunet.spec.configuration import Budget

_ROUNDING_TOLERANCE = 1e-9


def check_budget(ebits_per_shot: float, duration_s: float, budget: Budget) -> str | None:
    """Return the limits that the plan exceeds, with its values and what would help, or None."""
    violations = []
    if budget.max_ebits is not None and ebits_per_shot > budget.max_ebits:
        violations.append(
            f"budget.max_ebits = {budget.max_ebits:.10g}, but the best plan found uses "
            f"{ebits_per_shot:.10g} ebits per shot; raise the budget to that, or use fewer "
            "and larger QPUs"
        )
    if (
        budget.max_duration is not None
        and duration_s * (1 - _ROUNDING_TOLERANCE) > budget.max_duration
    ):
        violations.append(
            f"budget.max_duration = {budget.max_duration:g} s, but the best plan found takes "
            f"{duration_s:.6g} s per shot; raise the budget above that, or raise "
            "network.comm_qubits or link.success_probability"
        )
    return ". ".join(violations) or None
