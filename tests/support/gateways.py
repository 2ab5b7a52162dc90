"""The ffmpeg gateway of the manual."""

import re
import shlex
from pathlib import Path

_MANUAL_PATH = Path(__file__).parents[2] / "docs/video.md"


def read_gateway_arguments(address, output_url):
    """Return ffmpeg's arguments for a source that sends to `address`, such as rtmp://127.0.0.1:1234."""
    pattern = address.partition(":")[0] + r"://[0-9.]+:[0-9]+"
    (command,) = re.findall(rf"^ffmpeg (.*{pattern}.*)", _MANUAL_PATH.read_text(), re.MULTILINE)
    return shlex.split(re.sub(pattern, address, command).replace("$OUTPUT", output_url))
