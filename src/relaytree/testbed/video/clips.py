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


@dataclass(frozen=True, eq=False)
class Clip:
    """It begins with a keyframe and is played in a loop."""

    relative_sizes: NDArray[np.float64]  # Their mean is 1.
    is_keyframe: NDArray[np.bool_]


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
    VideoKind.CBR: _Encoder((8.5, 10.5), 0.3, 0.6, ((0.22, 0.6),), 0.69),
    VideoKind.VBR: _Encoder((7.5, 23.0), 0.12, 0.7, ((0.17, 1.5), (0.15, 25.0)), 0.0),
}


def create_periodic_clip(frames_per_keyframe: int, keyframe_ratio: float) -> Clip:
    is_keyframe = np.arange(frames_per_keyframe) == 0
    return _create_clip(np.where(is_keyframe, keyframe_ratio, 1.0), is_keyframe)


def generate_clip(kind: VideoKind, seed: int, clip_index: int, frames_per_keyframe: int, period_s: float) -> Clip:
    """Return one of the GENERATED_CLIP_COUNT clips of `kind`, whose keyframe ratios cover the encoder's range."""
    encoder, rng = _ENCODERS[kind], np.random.default_rng([seed, clip_index])
    shape = (math.ceil(_CLIP_DURATION_S / period_s / frames_per_keyframe), frames_per_keyframe)
    sizes = _draw_factors(rng, encoder.frame_deviation, shape)
    keyframe_ratio = np.interp(clip_index, [0, GENERATED_CLIP_COUNT - 1], encoder.keyframe_ratios)
    sizes[:, 0] = keyframe_ratio * _draw_factors(rng, encoder.keyframe_deviation, shape[:1])
    for deviation, time_constant_s in encoder.rate_deviations:
        sizes *= np.exp(deviation * _draw_correlated_noise(rng, sizes.size, time_constant_s / period_s)).reshape(shape)
    sizes /= sizes.mean(axis=1, keepdims=True) ** encoder.rate_control
    return _create_clip(sizes.ravel(), np.arange(sizes.size) % frames_per_keyframe == 0)


def read_clips(directory: Path) -> list[Clip]:
    """Read every CSV file of `directory`, in the order of their names. Row order is frame order."""
    from relaytree.model.csv_table import CsvTable  # A load worker needs pyarrow only for traces.

    if not directory.is_dir():
        raise InputError(f"--frame-traces is {directory}; expected a directory")
    paths = sorted([*directory.glob("*.csv"), *directory.glob("*.csv.gz")])
    if not paths:
        raise InputError(f"--frame-traces is {directory}, which has no *.csv or *.csv.gz file")
    clips = []
    for path in paths:
        table = CsvTable(path, ["size_bytes", "keyframe"])
        sizes_bytes = table.get_numbers("size_bytes", 0, MAX_FRAME_SIZE_BYTES)
        is_keyframe = np.isin(table.get_keywords("keyframe", ["0", "1", "false", "true"]), ["1", "true"])
        if not is_keyframe.any():
            raise InputError(f"{path}: no row has keyframe=1; expected at least one keyframe")
        if not sizes_bytes.any():
            raise InputError(f"{path}: every row has size_bytes=0; expected a positive bitrate")
        shift = -int(is_keyframe.argmax())
        clips.append(_create_clip(np.roll(sizes_bytes, shift), np.roll(is_keyframe, shift)))
    return clips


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
