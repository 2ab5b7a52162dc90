"""A request for the current epoch, and its answer. The epoch log uses them too, so they import no plan."""

from typing import Annotated

import msgspec

Counter = Annotated[int, msgspec.Meta(ge=0)]


class ConfirmationRequest(msgspec.Struct, tag=True):
    """Asks for an epoch that includes every epoch saved before this message. Without a leader it gets no answer."""

    request_id: Counter


class Confirmation(msgspec.Struct, tag=True):
    request_id: Counter
    epoch: Counter
