"""A `ledger_host_main` whose `cluster recover` numbers its epoch as version 0.5 did."""

from faults.simulation.bugs import plant_bug
from tests.support.ledger_host_main import main

if __name__ == "__main__":
    with plant_bug("recovery-skips-no-epochs"):
        main()
