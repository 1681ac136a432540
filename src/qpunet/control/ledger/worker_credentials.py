"""The credentials of worker files."""

from typing import Literal

import msgspec

_ID_LENGTH = 12


class WorkerCredential(msgspec.Struct, frozen=True):
    """Lets any number of workers open sessions. Times are Unix times, which hosts compare.

    Attributes:
        audits_all: whether audits repeat every result of its workers, instead of a sample.
    """

    token_hash: str
    created_by: str
    created_at: float
    expires_at: float
    is_revoked: bool = False
    is_disabled: bool = False
    audits_all: bool = False

    @property
    def id(self) -> str:
        """The public name of the credential."""
        return self.token_hash[:_ID_LENGTH]

    def get_state(self, now: float) -> Literal["valid", "disabled", "expired", "revoked"]:
        """Return whether the credential is accepted at the time `now`."""
        if self.is_revoked:
            return "revoked"
        if now >= self.expires_at:
            return "expired"
        return "disabled" if self.is_disabled else "valid"
