from tests.support.ledger_state import ledger

__all__ = ["ledger"]
