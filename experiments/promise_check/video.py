"""H.264 and AAC clips from ffmpeg, and the MPEG-TS that each publisher sends."""

import functools
import os
import struct
import subprocess
import tempfile
from pathlib import Path

FPS, GOP_SIZE, PACKET_SIZE, CLIP_DURATION_S = 25, 50, 188, 370
VIDEO_PID, STAMP_PID, NULL_PID, TABLE_PIDS = 256, 0x1FF0, 0x1FFF, (0, 17, 4096)
STAMP_PREFIX, STAMP = b"promise-check", struct.Struct("!HI")  # publisher index, picture index
CLIP_DIRECTORY = Path(tempfile.gettempdir(), "promise-check-clips")
SOURCES = [
    "testsrc2=size=320x180:rate=25",
    "testsrc2=size=256x144:rate=25,noise=alls=14:allf=t:enable='lt(mod(t,23),6)'",
    "testsrc=size=480x270:rate=25,rotate=t/4:enable='gt(mod(t,31),19)'",
]


def get_pid(data, offset=0):
    return (data[offset + 1] & 31) << 8 | data[offset + 2]


def split_packets(data):
    return [data[offset : offset + PACKET_SIZE] for offset in range(0, len(data), PACKET_SIZE)]


@functools.cache
def load_clip(clip_index):
    """Return the packets of each picture, with the tables before it and the audio after it."""
    path = CLIP_DIRECTORY / f"{clip_index}-{CLIP_DURATION_S}.ts"
    if not path.exists():
        CLIP_DIRECTORY.mkdir(exist_ok=True)
        options = f"-t {CLIP_DURATION_S} -c:v libx264 -preset veryfast -crf 31 -pix_fmt yuv420p -g {GOP_SIZE}"
        options += " -sc_threshold 0 -c:a aac -b:a 24k"
        inputs = ["-f", "lavfi", "-i", SOURCES[clip_index], "-f", "lavfi", "-i", "sine"]
        partial_path = path.with_suffix(f".{os.getpid()}.ts")
        subprocess.run(["ffmpeg", "-nostdin", "-v", "error", *inputs, *options.split(), partial_path], check=True)
        partial_path.rename(path)
    pictures, tables = [], []
    for packet in split_packets(path.read_bytes()):
        if get_pid(packet) in TABLE_PIDS:
            tables.append(packet)
            continue
        if get_pid(packet) == VIDEO_PID and packet[1] & 64:
            pictures.append([])
        pictures[-1] += [*tables, packet]
        tables = []
    return pictures


def create_picture(publisher, picture_index):
    """Return a picture's packets. A stamp after its first video packet makes every publisher's bytes unique."""
    packets = load_clip(publisher["clip"])[publisher["first_picture"] + picture_index]
    split_index = 1 + next(index for index, packet in enumerate(packets) if get_pid(packet) == VIDEO_PID)
    stamp = struct.pack("!BHB", 0x47, STAMP_PID, 16 | picture_index % 16) + STAMP_PREFIX
    stamp = (stamp + STAMP.pack(publisher["index"], picture_index)).ljust(PACKET_SIZE, b"\xff")
    return b"".join([*packets[:split_index], stamp, *packets[split_index:]])


def remove_tables(data):
    """Remove the PAT, the PMT and null packets, which an origin or edge may add or renumber."""
    return b"".join(packet for packet in split_packets(data) if get_pid(packet) not in (0, 4096, NULL_PID))
