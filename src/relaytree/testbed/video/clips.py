"""Clips: sequences of relative frame sizes, from a seeded generator or from trace files."""

import math
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from relaytree.model.errors import InputError
from relaytree.model.records import MAX_FRAME_SIZE_BYTES
from relaytree.testbed.video.settings import VideoKind

GENERATED_CLIP_COUNT = 16
_CLIP_DURATION_S = 600.0
_GENERATED_FPS = 25
_MAX_TRACE_FPS = 1000


@dataclass(frozen=True, eq=False)
class Clip:
    """It begins with a keyframe and is played in a loop."""

    relative_sizes: NDArray[np.float64]  # Their mean is 1.
    is_keyframe: NDArray[np.bool_]


@dataclass(frozen=True, eq=False)
class Trace:
    clip: Clip
    fps: float


@dataclass(frozen=True)
class _Encoder:
    """A deviation is the standard deviation of the logarithm of a factor on the frame size."""

    keyframe_ratios: tuple[float, float]  # The range over the clips.
    keyframe_deviation: float
    frame_deviation: float
    rate_deviations: tuple[tuple[float, float], ...]  # Deviation and time constant in s of each change of complexity.
    rate_control: float  # The share of a group of pictures' rate error that the encoder corrects.


# Calibrated against recorded streams; see journal/video-generators.md.
_ENCODERS = {
    VideoKind.CBR: _Encoder((8.5, 11.5), 0.3, 0.5, ((0.15, 0.6),), 0.7),
    VideoKind.VBR: _Encoder((7.5, 23.0), 0.12, 0.7, ((0.17, 1.5), (0.15, 25.0)), 0.0),
}


def create_periodic_clip(frames_per_keyframe: int, keyframe_ratio: float) -> Clip:
    is_keyframe = np.arange(frames_per_keyframe) == 0
    return _create_clip(np.where(is_keyframe, keyframe_ratio, 1.0), is_keyframe)


def generate_clip(kind: VideoKind, seed: int, clip_index: int, frames_per_keyframe: int, period_s: float) -> Clip:
    """Return one of the GENERATED_CLIP_COUNT clips of `kind`, whose keyframe ratios cover the encoder's range."""
    encoder, rng = _ENCODERS[kind], np.random.default_rng([seed, clip_index])
    keyframe_interval_s = period_s * frames_per_keyframe
    shape = (math.ceil(_CLIP_DURATION_S / keyframe_interval_s), max(1, round(keyframe_interval_s * _GENERATED_FPS)))
    sizes = _draw_factors(rng, encoder.frame_deviation, shape)
    keyframe_ratio = np.interp(clip_index, [0, GENERATED_CLIP_COUNT - 1], encoder.keyframe_ratios)
    sizes[:, 0] = keyframe_ratio * _draw_factors(rng, encoder.keyframe_deviation, shape[:1])
    for deviation, time_constant_s in encoder.rate_deviations:
        noise = _draw_correlated_noise(rng, sizes.size, time_constant_s * _GENERATED_FPS)
        sizes *= np.exp(deviation * noise).reshape(shape)
    sizes /= sizes.mean(axis=1, keepdims=True) ** encoder.rate_control
    clip = _create_clip(sizes.ravel(), np.arange(sizes.size) % shape[1] == 0)
    return resample_clip(clip, frames_per_keyframe / shape[1])


def resample_clip(clip: Clip, fps_factor: float) -> Clip:
    """Return `clip` at another frame rate. Keyframes keep their times and sizes, and other frames share the rest.

    Playing the frames faster instead would shrink the keyframes and the slow changes of rate, and so the bill.
    """
    frame_count = max(1, round(len(clip.is_keyframe) * fps_factor))
    old_indexes = np.flatnonzero(clip.is_keyframe)
    indexes, rows = np.unique((old_indexes * fps_factor).round().astype(int).clip(max=frame_count - 1), True)
    sizes, is_keyframe = np.empty(frame_count), np.zeros(frame_count, np.bool_)
    sizes[indexes], is_keyframe[indexes] = np.add.reduceat(clip.relative_sizes[old_indexes], rows), True
    # A position counts the frames that are not keyframes.
    old_totals = np.concatenate([[0], clip.relative_sizes[~clip.is_keyframe].cumsum()])
    old_positions = np.interp(
        np.arange(frame_count - len(indexes) + 1),
        np.append(indexes - np.arange(len(indexes)), frame_count - len(indexes)),
        np.append(old_indexes[rows] - rows, len(old_totals) - 1),
    )
    sizes[~is_keyframe] = np.diff(np.interp(old_positions, np.arange(len(old_totals)), old_totals))
    return _create_clip(sizes, is_keyframe)


def read_traces(directory: Path) -> list[Trace]:
    """Read every CSV file of `directory`, in the order of their names. Row order is frame order."""
    from relaytree.model.csv_table import CsvTable  # A load worker needs pyarrow only for traces.

    if not directory.is_dir():
        raise InputError(f"--frame-traces is {directory}; expected a directory")
    paths = sorted([*directory.glob("*.csv"), *directory.glob("*.csv.gz")])
    if not paths:
        raise InputError(f"--frame-traces is {directory}, which has no *.csv or *.csv.gz file")
    traces = []
    for path in paths:
        table = CsvTable(path, ["time_s", "size_bytes", "keyframe"])
        sizes_bytes = table.get_numbers("size_bytes", 0, MAX_FRAME_SIZE_BYTES)
        is_keyframe = np.isin(table.get_keywords("keyframe", ["0", "1", "false", "true"]), ["1", "true"])
        if not is_keyframe.any():
            raise InputError(f"{path}: no row has keyframe=1; expected at least one keyframe")
        if not sizes_bytes[is_keyframe].any():
            raise InputError(f"{path}: every keyframe has size_bytes=0; expected a positive bitrate")
        duration_s = float(np.ptp(table.get_numbers("time_s", -1e12, 1e12)))
        if not 0 < (table.row_count - 1) / _MAX_TRACE_FPS <= duration_s <= table.row_count - 1:
            raise InputError(
                f"{path}: time_s spans {duration_s:g} s in {table.row_count} rows; "
                f"expected 1 to {_MAX_TRACE_FPS} frames per second"
            )
        shift = -int(is_keyframe.argmax())
        clip = _create_clip(np.roll(sizes_bytes, shift), np.roll(is_keyframe, shift))
        traces.append(Trace(clip, round((table.row_count - 1) / duration_s)))
    return traces


def _create_clip(sizes: NDArray[np.float64], is_keyframe: NDArray[np.bool_]) -> Clip:
    return Clip(sizes / sizes.mean(), is_keyframe)


def _draw_factors(rng: np.random.Generator, deviation: float, shape: tuple[int, ...]) -> NDArray[np.float64]:
    """Return log-normal factors with a mean of about 1, truncated at 2.5 deviations as an encoder's buffer would."""
    factors: NDArray[np.float64] = np.exp(deviation * rng.standard_normal(shape).clip(-2.5, 2.5) - deviation**2 / 2)
    return factors


def _draw_correlated_noise(rng: np.random.Generator, count: int, time_constant: float) -> NDArray[np.float64]:
    """Return first-order autoregressive noise of variance 1. The filter is circular, so the loop has no step."""
    response = np.exp(-np.arange(count) / time_constant)
    spectrum = np.fft.rfft(rng.standard_normal(count)) * np.fft.rfft(response / np.linalg.norm(response))
    return np.fft.irfft(spectrum, count)
