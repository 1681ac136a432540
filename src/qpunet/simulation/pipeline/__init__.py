"""Joins the planner and the compiler: from a configuration to its plan and programs."""
