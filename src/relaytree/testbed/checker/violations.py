"""The result of a check."""

from enum import StrEnum

import msgspec


class Kind(StrEnum):
    # Promise 1
    ORDER = "order"
    PAYLOAD = "payload"
    NUMBERING = "numbering"
    GAP = "gap"
    STALL = "stall"
    STALE_BACKLOG = "stale_backlog"
    INTERRUPTION = "interruption"
    WRONG_ANSWER = "wrong_answer"
    SLOW_HEAL = "slow_heal"
    VIEWER_FAILOVER = "viewer_failover"
    # Promise 2
    DELAY = "delay"
    KEYFRAME_DELAY = "keyframe_delay"
    SILENT_LATENESS = "silent_lateness"
    LATE_ADMISSION = "late_admission"
    LASTING_LATENESS = "lasting_lateness"
    SLOW_ANSWER = "slow_answer"
    FEASIBLE_REFUSAL = "feasible_refusal"
    # Promise 3
    EPOCH_CONFLICT = "epoch_conflict"
    UNSAVED_EPOCH = "unsaved_epoch"
    EPOCH_ORDER = "epoch_order"
    UNCONFIRMED_START = "unconfirmed_start"
    # Promise 4
    BYTE_LIMIT = "byte_limit"
    CAPACITY = "capacity"
    LOOP = "loop"
    # The run itself
    PROCESS_EXIT = "process_exit"
    MISSING_EVIDENCE = "missing_evidence"
    OVERLOAD = "overload"


# No shortage of CPU time excuses these.
SAFETY_KINDS = frozenset(
    {
        Kind.ORDER,
        Kind.PAYLOAD,
        Kind.NUMBERING,
        Kind.EPOCH_CONFLICT,
        Kind.UNSAVED_EPOCH,
        Kind.EPOCH_ORDER,
        Kind.CAPACITY,
        Kind.LOOP,
    }
)


class Violation(msgspec.Struct, frozen=True):
    kind: Kind
    time_s: float  # Checks use Unix time; a report has scenario time.
    message: str
    evidence: str  # The file of the run directory, and the record in it, that shows the violation.
